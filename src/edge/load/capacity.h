// The arithmetic of admission. Edges apply it to what they time, and `touchline plan` to what it is told.
// `share` is the part of an edge that its own viewers may fill (placement/failover_reserve.h).
#pragma once

#include <cstdint>
#include <limits>

namespace touchline::edge {

constexpr std::uint32_t no_limit = std::numeric_limits<std::int32_t>::max();

/// The viewers for whom an event loop has time, if each takes `viewer_ms` of a segment period.
std::uint32_t viewers_for_loop(double viewer_ms, double share);

/// The same in the period in which the displaced arrive. Each of them takes `arrival_ms` more, and `fixed_ms`
/// goes on work that they add nothing to.
std::uint32_t viewers_for_arrival(double viewer_ms, double arrival_ms, double share, double fixed_ms = 0);

/// For the mean viewer. A stock player has no standby, and no player has one for its separate sound.
constexpr double handshakes_if_displaced(double stock_share, double sound_share) {
  return stock_share + sound_share;
}

/// What viewers may reserve of a link, in bytes a segment period.
double reservable_bytes(double link_mbit_s, double share);

/// What a viewer is sent in a segment period, if its picture and sound have that rate.
double bytes_a_period(double media_bits_per_s);

/// What displaced viewers may fill, of something that `viewers` fill to `fill`. With none of the slack, the
/// last of them would find no edge that has a place.
std::uint32_t with_half_the_slack(std::uint32_t viewers, double fill);

/// Rounds down, into the range from 0 to `no_limit`.
std::uint32_t whole_viewers(double viewers);

}  // namespace touchline::edge
