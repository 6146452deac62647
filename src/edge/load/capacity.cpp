#include "edge/load/capacity.h"

#include <algorithm>

#include "model/tunables.h"

namespace touchline::edge {

double burst_bytes(double media_bits_per_s, millis segment_ms) {
  return media_bits_per_s / 8000 * static_cast<double>(std::max(segment_ms, segment_period_ms));
}

std::uint32_t until_over(double room) {
  return room < 0 ? 0 : whole_viewers(room + 1);
}

std::uint32_t whole_viewers(double viewers) {
  return static_cast<std::uint32_t>(std::clamp<double>(viewers, 0, no_limit));
}

}  // namespace touchline::edge
