// The times for which a worker's own loop did not run when it should have: it was frozen, its host was
// starved, or it had too much to do. Its viewers could neither ask nor read meanwhile.
#pragma once

#include <algorithm>
#include <vector>

#include "model/types.h"

namespace touchline::rehearsal {

class stall_log {
 public:
  /// In the order of their ends.
  void add(millis until_ms, millis length_ms) {
    stalls_.push_back({until_ms, length_ms, (stalls_.empty() ? 0 : stalls_.back().sum_ms) + length_ms});
  }
  [[nodiscard]] millis between(millis from_ms, millis to_ms) const { return before(to_ms) - before(from_ms); }

 private:
  struct stall {
    millis until_ms = 0;
    millis length_ms = 0;
    millis sum_ms = 0;  // with all the earlier ones
  };

  [[nodiscard]] millis before(millis at_ms) const {
    const auto next = std::ranges::lower_bound(stalls_, at_ms, {}, &stall::until_ms);
    if (next == stalls_.end()) {
      return stalls_.empty() ? 0 : stalls_.back().sum_ms;
    }
    return next->sum_ms - std::min(next->length_ms, next->until_ms - at_ms);
  }

  std::vector<stall> stalls_;
};

}  // namespace touchline::rehearsal
