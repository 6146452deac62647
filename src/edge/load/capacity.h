// Units and roundings of admission (limits.h).
#pragma once

#include <cstdint>
#include <limits>

#include "util/types.h"

namespace touchline::edge {

constexpr std::uint32_t no_limit = std::numeric_limits<std::int32_t>::max();
/// What remains of a link's rate after the headers of Ethernet, IP, TCP and TLS.
constexpr double payload_share = 0.95;
/// Heads, the overlay's boxes and a playlist, until an edge has measured them.
constexpr double usual_overhead_bytes = 2000;

/// For the mean viewer. A stock player has no standby, and no player has one for its separate sound.
constexpr double handshakes_if_displaced(double stock_share, double sound_share) {
  return stock_share + sound_share;
}

/// What must reach a viewer within one segment period, if its media has that rate and comes in segments that
/// long.
double burst_bytes(double media_bits_per_s, millis segment_ms);

/// How many more can come, one at a time, if none may once the `room` that is left is below 0.
std::uint32_t until_over(double room);

/// Rounds down, into the range from 0 to `no_limit`.
std::uint32_t whole_viewers(double viewers);

}  // namespace touchline::edge
