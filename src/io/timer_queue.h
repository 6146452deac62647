// Pending tasks of each priority class, in order of deadline, and in order of arrival within one millisecond.
// Most timers are cancelled, and many share a millisecond, so an id leads straight to its entry and only
// distinct deadlines are sorted.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <vector>

#include "util/scheduler.h"

namespace touchline::io {

class timer_queue {
 public:
  using timer_id = util::scheduler::timer_id;
  static constexpr millis never = std::numeric_limits<millis>::max();

  timer_id add(millis deadline_ms, util::priority level, std::function<void()>&& task);
  /// Empty if the timer has already been taken.
  std::function<void()> take(timer_id id);
  /// Empty unless the class's first task is due and was among the first `max_added`.
  std::function<void()> take_due(util::priority level, millis now_ms, std::uint64_t max_added);
  /// What the tasks hold may cancel timers as it goes.
  void clear();

  [[nodiscard]] millis first_deadline_ms(util::priority level) const {
    const deadlines& order = order_[index_of(level)];
    return order.empty() ? never : order.begin()->first;
  }
  [[nodiscard]] std::uint64_t added() const { return added_; }

 private:
  struct link : boost::intrusive::list_base_hook<> {
    timer_id id = 0;  // the low bits of its serial number, and then its index from 1; 0 while it is spare
    std::uint64_t serial = 0;
  };
  /// No list is empty.
  using deadlines = std::map<millis, boost::intrusive::list<link>>;
  struct entry : link {
    deadlines::iterator deadline;
    util::priority level = util::priority::peers;
    std::function<void()> task;
  };

  std::deque<entry> entries_;
  std::vector<std::uint32_t> spare_;
  std::array<deadlines, util::priority_count> order_;
  std::uint64_t added_ = 0;
};

}  // namespace touchline::io
