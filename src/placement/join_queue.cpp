#include "placement/join_queue.h"

#include "model/tunables.h"

namespace touchline::placement {

void join_queue::add(join next) {
  waiting_.push_back({clock_.running_ms(), std::move(next)});
  if (!turn_.pending()) {
    turn_.once(0, [this] { run_some(); });
  }
}

void join_queue::run_some() {
  const millis until_ms = clock_.now_ms() + (util::priority_arbiter::slice_us / 1000);
  while (!waiting_.empty() && clock_.now_ms() < until_ms) {
    const waiting first = std::move(waiting_.front());
    waiting_.pop_front();
    first.run(clock_.running_ms() - first.since_ms <= tune::join_wait_ms());
  }
  if (!waiting_.empty()) {
    turn_.once(0, [this] { run_some(); });
  }
}

}  // namespace touchline::placement
