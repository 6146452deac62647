// Things that are parked until an event or a deadline. The owner wakes them on the event; the list calls back
// at the deadline. An id stops working when its entry is released, so a list of ids never needs cleaning.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "util/scheduler.h"

namespace touchline::util {

/// Never 0.
using wait_id = std::uint64_t;

template <class Entry>
class wait_list {
 public:
  /// The entry stays parked until `on_deadline`, or anything else, releases it.
  wait_list(scheduler& clock, std::function<void(wait_id)> on_deadline)
      : clock_(clock), on_deadline_(std::move(on_deadline)), timer_(clock) {}

  wait_id park(Entry entry, millis deadline_ms) {
    if (spare_.empty()) {
      spare_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const std::uint32_t index = spare_.back();
    spare_.pop_back();
    serial_ = std::max(serial_ + 1, 1U);
    const wait_id id = wait_id{serial_} << 32 | index;
    slots_[index] = {std::move(entry), id};
    set_deadline(id, deadline_ms);
    return id;
  }

  /// Replaces the entry's deadline, which may have passed.
  void set_deadline(wait_id id, millis deadline_ms) {
    const millis rounded_ms = (deadline_ms + granularity_ms - 1) / granularity_ms * granularity_ms;
    slots_[index_of(id)].deadline_ms = rounded_ms;
    const bool soonest = deadlines_.empty() || rounded_ms < deadlines_.begin()->first;
    deadlines_[rounded_ms].push_back(id);
    if (soonest) {
      arm();
    }
  }

  [[nodiscard]] bool parked(wait_id id) const {
    return id != 0 && index_of(id) < slots_.size() && slots_[index_of(id)].id == id;
  }
  /// Null once it has been released. Until then its address is stable.
  Entry* find(wait_id id) { return parked(id) ? &slots_[index_of(id)].entry : nullptr; }

  Entry release(wait_id id) {
    slot& freed = slots_[index_of(id)];
    freed.id = 0;
    spare_.push_back(index_of(id));
    return std::move(freed.entry);
  }

  [[nodiscard]] std::size_t size() const { return slots_.size() - spare_.size(); }
  [[nodiscard]] std::vector<wait_id> all() const {
    std::vector<wait_id> ids;
    for (const slot& each : slots_) {
      if (each.id != 0) {
        ids.push_back(each.id);
      }
    }
    return ids;
  }

 private:
  /// Deadlines within this much of each other share a timer.
  static constexpr millis granularity_ms = 4;

  struct slot {
    Entry entry;
    wait_id id = 0;  // 0 while it is spare
    millis deadline_ms = 0;
  };

  static std::uint32_t index_of(wait_id id) { return static_cast<std::uint32_t>(id); }

  [[nodiscard]] bool is_due_at(wait_id id, millis deadline_ms) const {
    return parked(id) && slots_[index_of(id)].deadline_ms == deadline_ms;
  }

  void arm() {
    timer_.once(std::max<millis>(deadlines_.begin()->first - clock_.now_ms(), 0), [this] { expire(); });
  }

  void expire() {
    const auto due = deadlines_.extract(deadlines_.begin());
    for (const wait_id id : due.mapped()) {
      if (is_due_at(id, due.key())) {
        slots_[index_of(id)].deadline_ms = 0;
        on_deadline_(id);
      }
    }
    drop_stale_deadlines();
    if (!deadlines_.empty()) {
      arm();
    }
  }

  /// Most entries are released before their deadlines, which must then not wake the loop one by one.
  void drop_stale_deadlines() {
    while (!deadlines_.empty()) {
      auto& [deadline_ms, ids] = *deadlines_.begin();
      while (!ids.empty() && !is_due_at(ids.back(), deadline_ms)) {
        ids.pop_back();
      }
      if (!ids.empty()) {
        return;
      }
      deadlines_.erase(deadlines_.begin());
    }
  }

  scheduler& clock_;
  std::function<void(wait_id)> on_deadline_;
  std::deque<slot> slots_;
  std::vector<std::uint32_t> spare_;
  std::uint32_t serial_ = 0;
  absl::btree_map<millis, std::vector<wait_id>> deadlines_;
  timer timer_;
};

}  // namespace touchline::util
