// A session may have two of something for each segment, and run a few segments ahead of that.
#pragma once

#include <algorithm>

#include "model/types.h"

namespace touchline::edge {

class session_quota {
 public:
  [[nodiscard]] bool exceeded(millis now_ms) const { return used_until_ms_ > now_ms + burst_ms; }

  /// It has had one, for one of `parts` equal parts of a segment.
  void charge(millis now_ms, millis segment_ms, millis parts) {
    used_until_ms_ =
        std::max(used_until_ms_, now_ms) + (std::clamp(segment_ms / 2, each_ms / 2, each_ms) / parts);
  }

 private:
  static constexpr millis each_ms = segment_period_ms / 2;
  static constexpr millis burst_ms = 16 * each_ms;

  millis used_until_ms_ = 0;
};

}  // namespace touchline::edge
