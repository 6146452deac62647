// How far another clock is ahead of this node's monotonic clock, from samples that took time to arrive.
// Each sample proves a lower and an upper bound. As in NTP's clock filter, the sample with the least error is
// kept, and its error grows with age. A delayed sample therefore changes nothing, and a step is seen at once.
#pragma once

#include <optional>

#include "util/types.h"

namespace touchline::cluster {

/// The other clock minus this node's monotonic clock.
struct offset_bounds {
  millis min_ms = 0;
  millis max_ms = 0;

  [[nodiscard]] millis width_ms() const { return max_ms - min_ms; }
  [[nodiscard]] millis middle_ms() const { return min_ms + width_ms() / 2; }
  bool operator==(const offset_bounds&) const = default;
};

class clock_estimate {
 public:
  /// A sample that is less exact than this says too little to be used.
  static constexpr millis max_width_ms = 2000;

  /// `now_ms` is by the monotonic clock, here and below.
  void add(offset_bounds sample, millis now_ms);
  /// Empty before the first sample.
  [[nodiscard]] std::optional<offset_bounds> bounds(millis now_ms) const;
  bool operator==(const clock_estimate&) const = default;

 private:
  std::optional<offset_bounds> best_;
  millis sampled_ms_ = 0;
};

}  // namespace touchline::cluster
