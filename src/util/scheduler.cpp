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
  repeat(period_ms, period_ms, std::make_shared<const std::function<void()>>(std::move(task)));
}

void timer::repeat(millis delay_ms, millis period_ms, std::shared_ptr<const std::function<void()>> task) {
  once(delay_ms, [this, period_ms, task = std::move(task)] {
    repeat(clock_.next_tick_in_ms(period_ms), period_ms, task);
    (*task)();
  });
}

void timer::stop() {
  if (id_ != 0) {
    clock_.cancel(std::exchange(id_, 0));
  }
}

}  // namespace touchline::util
