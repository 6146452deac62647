#include "edge/held_requests.h"

namespace touchline::edge {
namespace {

// Requests that are due within this much of each other share a timer.
constexpr millis granularity_ms = 4;
constexpr millis most_put_off_ms = 220;

}  // namespace

held_requests::name held_requests::hold(const held_request& request, millis for_ms) {
  if (spare_.empty()) {
    spare_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint32_t index = spare_.back();
  spare_.pop_back();
  serial_ = std::max(serial_ + 1, 1U);
  const name given = name{serial_} << 32 | index;
  slots_[index] = {request, given};

  const millis due_ms = (clock_.now_ms() + for_ms + granularity_ms - 1) / granularity_ms * granularity_ms;
  slots_[index].request.due_ms = due_ms;
  const bool soonest = due_.empty() || due_ms < due_.begin()->first;
  due_[due_ms].push_back(given);
  if (soonest) {
    arm();
  }
  return given;
}

void held_requests::release(name request) {
  slots_[index_of(request)].current = none;
  spare_.push_back(index_of(request));
}

std::vector<held_requests::name> held_requests::all() const {
  std::vector<name> names;
  for (const slot& each : slots_) {
    if (each.current != none) {
      names.push_back(each.current);
    }
  }
  return names;
}

void held_requests::arm() {
  timer_.once(std::max<millis>(due_.begin()->first - clock_.now_ms(), 0), [this] { expire(); });
}

void held_requests::expire() {
  if (busy_() && clock_.now_ms() - due_.begin()->first < most_put_off_ms) {
    timer_.once(1, [this] { expire(); });
    return;
  }
  const std::vector<name> names = std::move(due_.begin()->second);
  due_.erase(due_.begin());
  for (const name each : names) {
    if (live(each)) {
      on_expiry_(each);
    }
  }
  if (!due_.empty()) {
    arm();
  }
}

}  // namespace touchline::edge
