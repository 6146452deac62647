// Time and turns, for logic that must also run under a simulated clock.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "util/priority.h"
#include "util/types.h"

namespace touchline::util {

/// Everything scheduled runs on one thread, and only that thread may call these.
class scheduler {
 public:
  using timer_id = std::uint64_t;  // never 0

  virtual ~scheduler() = default;

  /// The caller is one of this loop's tasks, or nothing else can be running them. Objects assert it, since
  /// each belongs to one loop (mailbox.h). It alone may be called from any thread.
  [[nodiscard]] virtual bool runs_here() const = 0;

  /// Monotonic, read afresh at every call, and running while the process is frozen. Leases use this one.
  [[nodiscard]] virtual millis now_ms() const = 0;
  /// Unix time. It can be skewed and can step.
  [[nodiscard]] virtual millis wall_ms() const = 0;
  /// Monotonic, but it stands still while this thread is frozen, starved or stuck in one task. Measure a
  /// peer's silence with it, so that a stall here is not blamed on the peer. Compare it only with itself.
  [[nodiscard]] virtual millis running_ms() const = 0;
  /// How much of `running_ms` the thread has spent with work to do, whether or not it had a processor.
  /// Reading that it has put off counts as work.
  [[nodiscard]] virtual millis busy_ms() const = 0;
  /// The longest that work of this class has waited for its turn in the last quarter to half second,
  /// counting what still waits. The lag of `peers` is the lag of the loop itself.
  [[nodiscard]] virtual millis lag_ms(priority level) const = 0;

  /// The delay until a periodic task's next run, which is at most `period_ms`. A real loop shortens it so
  /// that such tasks share a wake-up, which costs more than most of them do.
  [[nodiscard]] virtual millis next_tick_in_ms(millis period_ms) const { return period_ms; }

  /// Once it is due, the task waits for its class's turn. Long work is cut into tasks of a slice or less
  /// (priority.h). In the class `peers`, a delay of 0 runs after the input that is already waiting.
  virtual timer_id after(millis delay_ms, priority level, std::function<void()> task) = 0;
  timer_id after(millis delay_ms, std::function<void()> task) {
    return after(delay_ms, priority::peers, std::move(task));
  }
  /// Does nothing if the timer has run.
  virtual void cancel(timer_id id) = 0;
};

/// At most one pending task, cancelled when the owner goes. The task may restart or destroy its timer.
class timer {
 public:
  explicit timer(scheduler& clock, priority level = priority::peers) : clock_(clock), level_(level) {}
  timer(const timer&) = delete;
  timer& operator=(const timer&) = delete;
  ~timer() { stop(); }

  void once(millis delay_ms, std::function<void()> task);
  /// First after a whole period, and then as next_tick_in_ms() says. Missed periods are not made up.
  void every(millis period_ms, std::function<void()> task);
  void stop();
  [[nodiscard]] bool pending() const { return id_ != 0; }

 private:
  void repeat(millis delay_ms, millis period_ms, std::shared_ptr<const std::function<void()>> task);

  scheduler& clock_;
  scheduler::timer_id id_ = 0;
  priority level_;
};

}  // namespace touchline::util
