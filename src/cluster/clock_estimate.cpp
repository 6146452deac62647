#include "cluster/clock_estimate.h"

#include <algorithm>

namespace touchline::cluster {
namespace {

/// Two clocks that NTP slews in opposite directions take this long to part by 1 ms.
constexpr millis drift_period_ms = 1000;

}  // namespace

void clock_estimate::add(offset_bounds sample, millis now_ms) {
  if (sample.width_ms() > max_width_ms) {
    return;
  }
  if (const std::optional<offset_bounds> kept = bounds(now_ms)) {
    const millis gap_ms = std::max(sample.min_ms - kept->max_ms, kept->min_ms - sample.max_ms);
    if (sample.width_ms() > std::max(kept->width_ms(), gap_ms)) {
      return;
    }
  }
  // Clocks are read in whole milliseconds, so the bounds can cross by one.
  best_ = {std::min(sample.min_ms, sample.max_ms), std::max(sample.min_ms, sample.max_ms)};
  sampled_ms_ = now_ms;
}

std::optional<offset_bounds> clock_estimate::bounds(millis now_ms) const {
  if (!best_) {
    return std::nullopt;
  }
  const millis drift_ms = (now_ms - sampled_ms_) / drift_period_ms;
  return offset_bounds{best_->min_ms - drift_ms, best_->max_ms + drift_ms};
}

}  // namespace touchline::cluster
