// Time, for logic that must also run under a simulated clock.
#pragma once

#include <cstdint>
#include <functional>

#include "util/types.h"

namespace touchline::util {

/// Everything scheduled runs on one thread, and only that thread may call these.
class scheduler {
 public:
  using timer_id = std::uint64_t;  // never 0

  virtual ~scheduler() = default;

  /// Monotonic, read afresh at every call, and running while the process is frozen.
  [[nodiscard]] virtual millis now_ms() const = 0;
  /// Unix time. It can be skewed and can step.
  [[nodiscard]] virtual millis wall_ms() const = 0;
  /// A delay of 0 runs after the input that is already waiting has had its turn.
  virtual timer_id after(millis delay_ms, std::function<void()> task) = 0;
  /// Does nothing if the timer has run.
  virtual void cancel(timer_id id) = 0;
};

/// At most one pending task, cancelled when the owner goes. The task may restart or destroy its timer.
class timer {
 public:
  explicit timer(scheduler& clock) : clock_(clock) {}
  timer(const timer&) = delete;
  timer& operator=(const timer&) = delete;
  ~timer() { stop(); }

  void once(millis delay_ms, std::function<void()> task);
  /// Missed periods are dropped, not made up.
  void every(millis period_ms, std::function<void()> task);
  void stop();
  [[nodiscard]] bool pending() const { return id_ != 0; }

 private:
  scheduler& clock_;
  scheduler::timer_id id_ = 0;
};

}  // namespace touchline::util
