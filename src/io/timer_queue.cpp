#include "io/timer_queue.h"

#include <utility>

namespace touchline::io {

timer_queue::timer_id timer_queue::add(millis deadline_ms, util::priority level,
                                       std::function<void()>&& task) {
  if (spare_.empty()) {
    spare_.push_back(entries_.size());
    entries_.emplace_back();
  }
  entry& added = entries_[spare_.back()];
  added.serial = ++added_;
  added.id = added.serial << 32 | (spare_.back() + 1);
  spare_.pop_back();
  added.level = level;
  added.task = std::move(task);
  added.deadline = order_[index_of(level)].try_emplace(deadline_ms).first;
  added.deadline->second.push_back(added);
  return added.id;
}

std::function<void()> timer_queue::take(timer_id id) {
  const std::uint32_t index = static_cast<std::uint32_t>(id) - 1;
  if (index >= entries_.size() || entries_[index].id != id) {
    return {};
  }
  entry& taken = entries_[index];
  auto& same_deadline = taken.deadline->second;
  same_deadline.erase(same_deadline.iterator_to(taken));
  if (same_deadline.empty()) {
    order_[index_of(taken.level)].erase(taken.deadline);
  }
  taken.id = 0;
  spare_.push_back(index);
  return std::exchange(taken.task, nullptr);
}

std::function<void()> timer_queue::take_due(util::priority level, millis now_ms, std::uint64_t max_added) {
  if (first_deadline_ms(level) > now_ms) {
    return {};
  }
  const link& first = order_[index_of(level)].begin()->second.front();
  return first.serial <= max_added ? take(first.id) : nullptr;
}

void timer_queue::clear() {
  for (const deadlines& order : order_) {
    while (!order.empty()) {
      take(order.begin()->second.front().id);
    }
  }
}

}  // namespace touchline::io
