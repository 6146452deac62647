// A session may cause two composites a segment, and run a few segments ahead of that.
#pragma once

#include <algorithm>

#include "model/types.h"

namespace touchline::edge {

class composite_quota {
 public:
  [[nodiscard]] bool exceeded(millis now_ms) const { return used_until_ms_ > now_ms + burst_ms; }

  /// A composite was made for this viewer alone, of one of `parts` equal parts of a segment.
  void charge(millis now_ms, millis segment_ms, millis parts) {
    used_until_ms_ = std::max(used_until_ms_, now_ms) +
                     (std::clamp(segment_ms / 2, per_composite_ms / 2, per_composite_ms) / parts);
  }

 private:
  static constexpr millis per_composite_ms = segment_period_ms / 2;
  static constexpr millis burst_ms = 16 * per_composite_ms;

  millis used_until_ms_ = 0;
};

}  // namespace touchline::edge
