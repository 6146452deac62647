// The arithmetic of admission. Edges apply it to what they time, and `touchline plan` to what it is told.
// `share` is the part of an edge that its own viewers may fill (placement/failover_reserve.h).
#pragma once

#include <cstdint>
#include <limits>

#include "util/types.h"

namespace touchline::edge {

constexpr std::uint32_t no_limit = std::numeric_limits<std::int32_t>::max();
/// Heads, the overlay's boxes and a playlist, until an edge has measured them.
constexpr double usual_overhead_bytes = 2000;

/// The viewers for whom an event loop has time, if each takes `viewer_ms` of a segment period.
std::uint32_t viewers_for_loop(double viewer_ms, double share);

/// The same in the period in which the displaced arrive. Each of them takes `arrival_ms` more, and `fixed_ms`
/// goes on work that they add nothing to.
std::uint32_t viewers_for_arrival(double viewer_ms, double arrival_ms, double share, double fixed_ms = 0);

/// The same if they all need new connections in one period, and that part of them another for their sound.
std::uint32_t viewers_for_reconnecting(double viewer_ms, double handshake_ms, double sound_share);

/// For the mean viewer. A stock player has no standby, and no player has one for its separate sound.
constexpr double handshakes_if_displaced(double stock_share, double sound_share) {
  return stock_share + sound_share;
}

/// What viewers may reserve of a link, in bytes a segment period.
double reservable_bytes(double link_mbit_s, double share);

/// What must reach a viewer within one segment period, if its media has that rate and comes in segments that
/// long.
double burst_bytes(double media_bits_per_s, millis segment_ms);

/// What displaced viewers may fill, of something that `viewers` fill to `fill`. With none of the slack, the
/// last of them would find no edge that has a place.
std::uint32_t with_half_the_slack(std::uint32_t viewers, double fill);

/// How many more can come, one at a time, if none may once the `room` that is left is below 0.
std::uint32_t until_over(double room);

/// Rounds down, into the range from 0 to `no_limit`.
std::uint32_t whole_viewers(double viewers);

}  // namespace touchline::edge
