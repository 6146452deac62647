#include "edge/load/capacity.h"

#include <algorithm>

#include "model/tunables.h"
#include "util/assert.h"

namespace touchline::edge {

std::uint32_t viewers_for_loop(double viewer_ms, double share) {
  TOUCHLINE_ASSERT(share > 0 && share <= 1);
  return viewer_ms > 0 ? whole_viewers(segment_period_ms * share * (tune::max_loop_fill() / viewer_ms))
                       : no_limit;
}

std::uint32_t viewers_for_arrival(double viewer_ms, double arrival_ms, double share, double fixed_ms) {
  // They arrive only once, so that may take most of the slack.
  const double usable_ms =
      (std::max(tune::max_loop_fill(), tune::saturated_above()) * segment_period_ms) - fixed_ms;
  return viewer_ms > 0 ? whole_viewers(share * usable_ms / (viewer_ms + ((1 - share) * arrival_ms)))
                       : no_limit;
}

std::uint32_t viewers_for_reconnecting(double viewer_ms, double handshake_ms, double sound_share) {
  return viewers_for_arrival(viewer_ms + (handshakes_if_displaced(1, sound_share) * handshake_ms), 0, 1);
}

double reservable_bytes(double link_mbit_s, double share) {
  TOUCHLINE_ASSERT(share > 0 && share <= 1);
  return link_mbit_s * 125 * segment_period_ms * tune::max_link_fill() * share;
}

double burst_bytes(double media_bits_per_s, millis segment_ms) {
  return media_bits_per_s / 8000 * static_cast<double>(std::max(segment_ms, segment_period_ms));
}

std::uint32_t with_half_the_slack(std::uint32_t viewers, double fill) {
  return whole_viewers(viewers * std::max((1 + fill) / (2 * fill), 1.0));
}

std::uint32_t until_over(double room) {
  return room < 0 ? 0 : whole_viewers(room + 1);
}

std::uint32_t whole_viewers(double viewers) {
  return static_cast<std::uint32_t>(std::clamp<double>(viewers, 0, no_limit));
}

}  // namespace touchline::edge
