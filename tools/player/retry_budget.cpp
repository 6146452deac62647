#include "player/retry_budget.h"

#include <algorithm>

namespace touchline::player {

retry_budget::retry_budget(viewer_group& group)
    : clock_(group.loop()), first_tick_ms_(clock_.now_ms() - group.next_phase_ms(refill_ms)) {}

millis retry_budget::wait_ms(need level) const {
  const std::int64_t usable = level == need::essential ? capacity : capacity - reserve;
  return std::max<millis>(first_tick_ms_ + ((full_at_tick_ - usable + 1) * refill_ms) - clock_.now_ms(), 0);
}

bool retry_budget::spend(need level) {
  if (wait_ms(level) > 0) {
    return false;
  }
  full_at_tick_ = std::max(full_at_tick_, (clock_.now_ms() - first_tick_ms_) / refill_ms) + 1;
  return true;
}

millis pause_after_ms(unsigned failures, viewer_group& group) {
  return failures <= retry_budget::reserve ? 0 : group.backoff_ms(failures - 1);
}

}  // namespace touchline::player
