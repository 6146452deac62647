// The one thread that owns a process's state: timers, sockets, and results from other threads.
#pragma once

#include <functional>
#include <memory>

#include "base/scheduler.h"

namespace touchline::net {

class loop final : public base::scheduler {
 public:
  loop();
  ~loop() override;

  /// Until stop().
  void run();
  /// These two may be called from any thread.
  void stop();
  void post(std::function<void()> task);

  /// The handler runs on the loop.
  void on_signal(int signal, std::function<void()> handler);

  [[nodiscard]] millis now_ms() const override;
  [[nodiscard]] millis wall_ms() const override;
  timer_id after(millis delay_ms, std::function<void()> task) override;
  void cancel(timer_id id) override;

 private:
  struct state;
  std::unique_ptr<state> state_;
};

/// Threads for work that blocks or computes. Jobs start in order; one thread also finishes them in order.
class workers {
 public:
  workers(loop& owner, std::size_t threads, const std::string& name);
  /// Waits for the running jobs and drops the rest. No `done` runs afterwards.
  ~workers();

  /// `job` runs on a worker, and then `done` on the loop.
  void run(std::function<void()> job, std::function<void()> done);

 private:
  struct state;
  std::shared_ptr<state> state_;
};

}  // namespace touchline::net
