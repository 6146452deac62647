#include "util/scheduler.h"

namespace touchline::util {

void timer::once(millis delay_ms, std::function<void()> task) {
  stop();
  id_ = clock_.after(delay_ms, level_, [this, task = std::move(task)] {
    id_ = 0;
    task();
  });
}

void timer::every(millis period_ms, std::function<void()> task) {
  once(period_ms, [this, period_ms, task = std::move(task)] {
    every(period_ms, task);
    task();
  });
}

void timer::stop() {
  if (id_ != 0) {
    clock_.cancel(std::exchange(id_, 0));
  }
}

}  // namespace touchline::util
