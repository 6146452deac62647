#include "placement/join_queue.h"

#include <algorithm>

namespace touchline::placement {
namespace {

constexpr millis look_again_ms = 5;

}  // namespace

void join_queue::add(millis since_ms, join next) {
  // Here too, since a crowd can leave the queue no turn. One that is not told when to come back does so at
  // once.
  refuse_overdue();
  waiting_.insert(std::ranges::upper_bound(waiting_, since_ms, {}, &waiting::since_ms),
                  {since_ms, std::move(next)});
  if (!turn_.pending()) {
    turn_.once(0, [this] { run_some(); });
  }
}

bool join_queue::first_is_overdue() const {
  return clock_.running_ms() - waiting_.front().since_ms > machine_.join_patience_ms();
}

void join_queue::refuse_overdue() {
  while (!waiting_.empty() && first_is_overdue()) {
    run_first();
  }
}

void join_queue::run_first() {
  const bool in_time = !first_is_overdue();
  const join first = std::move(waiting_.front().run);
  waiting_.pop_front();
  first(in_time);
}

void join_queue::run_some() {
  const millis until_ms = clock_.now_ms() + (util::priority_arbiter::slice_us / 1000);
  const auto must_wait = [this] { return machine_.joins_must_wait() && !first_is_overdue(); };
  while (!waiting_.empty() && !must_wait() && clock_.now_ms() < until_ms) {
    run_first();
  }
  if (!waiting_.empty()) {
    turn_.once(must_wait() ? look_again_ms : 0, [this] { run_some(); });
  }
}

}  // namespace touchline::placement
