// Where a viewer who rewinds goes, and when. Halfway through the run, all who are watching jump back to the
// first goal together, and half of them return to live after it. Those who join later start from the
// kick-off.
#pragma once

#include <algorithm>
#include <optional>

#include "model/types.h"

namespace touchline::rehearsal {

class rewinder {
 public:
  struct jump {
    segment_number to = 0;
    bool is_back = false;
  };

  explicit rewinder(bool returns) : returns_(returns) {}

  /// Call it after each segment. `goal` is 0 if there has been none.
  std::optional<jump> after(segment_number delivered, bool past_halfway, segment_number goal,
                            segment_number newest) {
    constexpr segment_number lead_in = 3;
    constexpr segment_number replayed = 10;
    if (stage_ <= stage::live && past_halfway && delivered >= replayed) {
      start_ = stage_ == stage::joined ? 0 : std::min(goal - std::min(goal, lead_in), delivered - replayed);
      stage_ = stage_ == stage::live && returns_ ? stage::replaying : stage::settled;
      return jump{start_, true};
    }
    if (stage_ == stage::replaying && delivered + 1 == start_ + replayed) {
      stage_ = stage::settled;
      return jump{newest, false};
    }
    stage_ = std::max(stage_, stage::live);
    return std::nullopt;
  }

 private:
  enum class stage : std::uint8_t { joined, live, replaying, settled };

  segment_number start_ = 0;
  stage stage_ = stage::joined;
  bool returns_;
};

}  // namespace touchline::rehearsal
