// One thread and the state that it owns: timers, sockets, and results from other threads.
// Each turn serves other nodes and their class of timers, and then one slice of whichever other priority
// class is next (util/priority.h), so no flood of clients starves them.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "util/mailbox.h"
#include "util/scheduler.h"

namespace touchline::io {

class poller;
class workers;

class loop final : public util::scheduler, public util::mailbox {
 public:
  /// Raises the process's limit on open files as far as it may go.
  loop();
  ~loop() override;

  /// Until stop().
  void run();
  /// These two may be called from any thread.
  void stop();
  void post(task work) override;

  /// After handling input, sleeps for half a millisecond before it waits for more. For a load generator: on
  /// loopback it is the sender that pays to wake a sleeping reader, which no real viewer would cost a server.
  void gather_input();

  /// After a stall, this loop lets that one read its input, and runs what it then posts, before anything
  /// else. When a whole process thaws, a loop would otherwise act on news that only the other has yet to pass
  /// on. It waits for 50 ms at most.
  void follow(loop& leader);

  /// The handler runs on the loop.
  void on_signal(int signal, std::function<void()> handler);

  [[nodiscard]] bool runs_here() const override;
  [[nodiscard]] millis now_ms() const override;
  [[nodiscard]] millis wall_ms() const override;
  [[nodiscard]] millis running_ms() const override;
  [[nodiscard]] millis busy_ms() const override;
  [[nodiscard]] millis lag_ms(util::priority level) const override;
  [[nodiscard]] millis next_tick_in_ms(millis period_ms) const override;
  using scheduler::after;
  timer_id after(millis delay_ms, util::priority level, std::function<void()> work) override;
  void cancel(timer_id id) override;

  /// For watchers of the class `peers`.
  poller& peer_poller();
  /// For watchers of every other class. It is separate, so that a peer's event is never behind thousands of
  /// theirs.
  poller& client_poller();
  /// These classes do not run until the next call.
  void pause(util::priority_set classes);
  /// While muted, the client poller's sockets do not wake the loop.
  void mute_clients(bool muted);
  /// Where every socket reads to. What a watcher needs beyond its call, it must copy.
  std::span<char> read_buffer();
  /// Threads that look up host names, started at the first use.
  workers& name_lookups();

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
  std::unique_ptr<state> state_;
};

}  // namespace touchline::io
