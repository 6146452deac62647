#include "util/condition_waiters.h"

namespace touchline::util {

condition_waiters::condition_waiters(scheduler& clock, priority level)
    : clock_(clock),
      parked_(clock, [this](wait_id id) { parked_.release(id).resume(); }),
      timer_(clock, level) {}

void condition_waiters::wait(std::function<bool()> ready, millis timeout_ms, std::function<void()> resume) {
  if (ready()) {
    resume();
  } else {
    parked_.park({std::move(ready), std::move(resume)}, clock_.now_ms() + timeout_ms);
  }
}

void condition_waiters::notify() {
  if (parked_.size() == 0) {
    return;
  }
  unchecked_ = parked_.all();
  if (!timer_.pending()) {
    timer_.once(0, [this] { check_some(); });
  }
}

void condition_waiters::check_some() {
  const millis until_ms = clock_.now_ms() + (priority_arbiter::slice_us / 1000);
  while (!unchecked_.empty() && clock_.now_ms() < until_ms) {
    const wait_id id = unchecked_.back();
    unchecked_.pop_back();
    if (const waiter* found = parked_.find(id); found != nullptr && found->ready()) {
      parked_.release(id).resume();
    }
  }
  if (!unchecked_.empty()) {
    timer_.once(0, [this] { check_some(); });
  }
}

}  // namespace touchline::util
