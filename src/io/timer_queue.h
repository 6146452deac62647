// Pending tasks of each priority class, in order of deadline, and in order of arrival within one millisecond.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <limits>

#include "util/scheduler.h"

namespace touchline::io {

class timer_queue {
 public:
  using timer_id = util::scheduler::timer_id;
  static constexpr millis never = std::numeric_limits<millis>::max();

  timer_id add(millis deadline_ms, util::priority level, std::function<void()>&& task) {
    order_[index_of(level)].emplace(deadline_ms, ++newest_);
    timers_.try_emplace(newest_, entry{deadline_ms, level, std::move(task)});
    return newest_;
  }

  /// Empty if the timer has already been taken.
  std::function<void()> take(timer_id id) {
    auto found = timers_.extract(id);
    if (!found) {
      return {};
    }
    order_[index_of(found.mapped().level)].erase({found.mapped().deadline_ms, id});
    return std::move(found.mapped().task);
  }

  /// Empty unless the class's first task is due and was added no later than `newest_allowed`.
  std::function<void()> take_due(util::priority level, millis now_ms, timer_id newest_allowed) {
    const auto& order = order_[index_of(level)];
    if (order.empty()) {
      return {};
    }
    const auto [deadline_ms, id] = *order.begin();
    return deadline_ms <= now_ms && id <= newest_allowed ? take(id) : nullptr;
  }

  [[nodiscard]] millis first_deadline_ms(util::priority level) const {
    const auto& order = order_[index_of(level)];
    return order.empty() ? never : order.begin()->first;
  }
  [[nodiscard]] timer_id newest() const { return newest_; }

  /// What the tasks hold may cancel timers as it goes.
  void clear() {
    for (const auto& order : order_) {
      while (!order.empty()) {
        take(order.begin()->second);
      }
    }
  }

 private:
  struct entry {
    millis deadline_ms;
    util::priority level;
    std::function<void()> task;
  };

  std::array<absl::btree_set<std::pair<millis, timer_id>>, util::priority_count> order_;
  absl::flat_hash_map<timer_id, entry> timers_;
  timer_id newest_ = 0;
};

}  // namespace touchline::io
