// Pending tasks in order of deadline, and in order of arrival within one millisecond.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "util/scheduler.h"

namespace touchline::io {

class timer_queue {
 public:
  using timer_id = util::scheduler::timer_id;

  timer_id add(millis deadline_ms, std::function<void()>&& task) {
    order_.emplace(deadline_ms, ++newest_);
    tasks_.try_emplace(newest_, deadline_ms, std::move(task));
    return newest_;
  }

  /// Empty if the timer has already been taken.
  std::function<void()> take(timer_id id) {
    auto entry = tasks_.extract(id);
    if (!entry) {
      return {};
    }
    order_.erase({entry.mapped().first, id});
    return std::move(entry.mapped().second);
  }

  /// Empty unless the first task is due and was added no later than `newest_allowed`.
  std::function<void()> take_due(millis now_ms, timer_id newest_allowed) {
    if (order_.empty()) {
      return {};
    }
    const auto [deadline_ms, id] = *order_.begin();
    return deadline_ms <= now_ms && id <= newest_allowed ? take(id) : nullptr;
  }

  [[nodiscard]] std::optional<millis> first_deadline_ms() const {
    return order_.empty() ? std::nullopt : std::optional(order_.begin()->first);
  }
  [[nodiscard]] timer_id newest() const { return newest_; }

 private:
  absl::btree_set<std::pair<millis, timer_id>> order_;
  absl::flat_hash_map<timer_id, std::pair<millis, std::function<void()>>> tasks_;
  timer_id newest_ = 0;
};

}  // namespace touchline::io
