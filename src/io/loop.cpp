#include "io/loop.h"

#include <absl/cleanup/cleanup.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <csignal>
#include <ctime>
#include <future>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>
#include <vector>

#include "io/poller.h"
#include "io/processor_time.h"
#include "io/timer_queue.h"
#include "util/lag_meter.h"
#include "util/running_clock.h"

namespace touchline::io {
namespace {

using util::priority;

constexpr int timer_batch = 256;
/// A slice of any class but `peers` ends after this many calls, or when its time is up. Peers have no time
/// limit: a process that was kept off its core must still read its input before its timers fire.
constexpr int max_calls_per_slice = 64;
/// An idle loop wakes this often. It bounds how much of a freeze can pass for idleness.
constexpr millis max_wait_ms = 100;
constexpr std::size_t read_buffer_bytes = std::size_t{256} << 10;
constexpr std::chrono::microseconds gathering_time(500);
constexpr std::size_t name_lookup_threads = 2;

/// All that a signal handler may touch.
struct signal_route {
  std::atomic<int> wakeup = -1;
  std::atomic<bool> raised = false;
};
std::array<signal_route, NSIG> signal_routes;

void route_signal(int signal) {
  const int saved_errno = errno;
  signal_routes[signal].raised = true;
  eventfd_write(signal_routes[signal].wakeup, 1);
  errno = saved_errno;
}

void set_signal_handler(int signal, void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  sigaction(signal, &action, nullptr);
}

void raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

std::int64_t read_clock_us(clockid_t clock) {
  timespec time{};
  static_cast<void>(clock_gettime(clock, &time));
  return (time.tv_sec * 1'000'000) + (time.tv_nsec / 1000);
}

std::int64_t monotonic_us() {
  return read_clock_us(CLOCK_BOOTTIME);
}

millis monotonic_ms() {
  return monotonic_us() / 1000;
}

struct ready_flag final : watcher {
  void on_ready(std::uint32_t /*events*/) override { raised = true; }
  bool raised = false;
};

}  // namespace

struct loop::state {
  /// Returns how many of the peers' sockets were served.
  int run_turn();
  void wait_for_input();
  void let_leader_go_first();
  int serve_peers(std::uint64_t max_added);
  void collect_clients();
  void run_slice(priority level);
  void run_posted();
  void run_signal_handlers();
  /// Charges the time since the last charge to a class.
  void charge(priority level);

  [[nodiscard]] bool is_paused(priority level) const;
  /// When the class's oldest work became due, or when its first timer will.
  [[nodiscard]] millis first_due_ms(priority level) const;
  /// The classes, other than `peers`, that have work.
  [[nodiscard]] util::priority_set ready_classes() const;
  [[nodiscard]] millis time_to_wait_ms(millis now_ms) const;

  poller peers;
  poller clients;
  ready_flag clients_ready;
  bool clients_muted = false;
  util::priority_set paused;
  millis polled_ms =
      monotonic_ms();  // the last wait ended by then, though the process may have frozen before it woke
  millis clients_polled_ms = monotonic_ms();
  millis started_ms = monotonic_ms();
  millis woke_ms = monotonic_ms();
  std::int64_t charged_until_us = monotonic_us();
  util::priority_arbiter arbiter;
  util::running_clock running{monotonic_ms()};
  millis idle_ms = running.read(monotonic_ms());  // on that clock
  std::array<util::lag_meter, util::priority_count> lags;
  bool gathers_input = false;
  loop* leader = nullptr;
  millis stalled_ms = 0;  // in all, when it last let the leader go first
  unique_fd wakeup = checked_fd(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "an eventfd");
  ready_flag wakeup_ready;
  timer_queue timers;
  std::map<int, std::function<void()>> signal_handlers;
  // Left uninitialised, so that an idle process never touches its pages.
  std::unique_ptr<std::array<char, read_buffer_bytes>> read_buffer =
      std::make_unique_for_overwrite<std::array<char, read_buffer_bytes>>();

  std::atomic<bool> stopping = false;
  std::atomic<std::thread::id> running_on;
  std::mutex posted_mutex;
  std::vector<task> posted;

  std::unique_ptr<workers> name_lookups;
};

void loop::state::run_posted() {
  std::vector<task> tasks;
  {
    const std::lock_guard lock(posted_mutex);
    tasks.swap(posted);
  }
  for (task& each : tasks) {
    std::exchange(each, nullptr)();
  }
}

void loop::state::run_signal_handlers() {
  for (const auto& [signal, handler] : signal_handlers) {
    if (signal_routes[signal].raised.exchange(false)) {
      handler();
    }
  }
}

bool loop::state::is_paused(priority level) const {
  return paused[index_of(level)];
}

millis loop::state::first_due_ms(priority level) const {
  return std::min(timers.first_deadline_ms(level),
                  clients.first_queued_ms(level).value_or(timer_queue::never));
}

util::priority_set loop::state::ready_classes() const {
  util::priority_set ready;
  for (std::size_t index = index_of(priority::peers) + 1; index < util::priority_count; ++index) {
    const auto level = static_cast<priority>(index);
    ready[index] = !is_paused(level) && first_due_ms(level) <= charged_until_us / 1000;
  }
  return ready;
}

millis loop::state::time_to_wait_ms(millis now_ms) const {
  millis until_ms =
      wakeup_ready.raised || peers.first_queued_ms(priority::peers) ? now_ms : now_ms + max_wait_ms;
  for (std::size_t index = 0; index < util::priority_count; ++index) {
    if (const auto level = static_cast<priority>(index); !is_paused(level)) {
      until_ms = std::min(until_ms, first_due_ms(level));
    }
  }
  return std::max<millis>(until_ms - now_ms, 0);
}

void loop::state::charge(priority level) {
  const std::int64_t since_us = std::exchange(charged_until_us, monotonic_us());
  arbiter.charge(level, charged_until_us - since_us, ready_classes());
}

void loop::state::wait_for_input() {
  const millis began_ms = monotonic_ms();
  const millis wait_ms = time_to_wait_ms(began_ms);
  const millis last_turn_ms = began_ms - woke_ms;
  running.check_in(began_ms, wait_ms);
  const millis idle_from_ms = running.read(began_ms);
  peers.collect(wait_ms, woke_ms);
  charged_until_us = monotonic_us();
  woke_ms = charged_until_us / 1000;
  polled_ms = std::min(woke_ms, began_ms + wait_ms);
  running.check_in(woke_ms);
  idle_ms += wait_ms > 0 && paused.none() ? running.read(woke_ms) - idle_from_ms : 0;
  lags[index_of(priority::peers)].record(woke_ms, std::max(last_turn_ms, woke_ms - began_ms - wait_ms));
  clients.set_time(woke_ms);
}

void loop::state::let_leader_go_first() {
  if (leader == nullptr || woke_ms - running.read(woke_ms) == stalled_ms) {
    return;
  }
  const auto has_read = std::make_shared<std::promise<void>>();
  const std::future<void> awaited = has_read->get_future();
  leader->post([&first = *leader, has_read] { first.after(0, [has_read] { has_read->set_value(); }); });
  awaited.wait_for(std::chrono::milliseconds(util::running_clock::max_turn_ms));
  wakeup_ready.raised = true;
  const millis now_ms = monotonic_ms();
  running.check_in(now_ms);
  stalled_ms = now_ms - running.read(now_ms);
}

int loop::state::serve_peers(std::uint64_t max_added) {
  const int served = peers.run_batch(priority::peers);
  if (std::exchange(wakeup_ready.raised, false)) {
    run_signal_handlers();
    run_posted();
  }
  const millis now_ms = monotonic_ms();
  lags[index_of(priority::peers)].record(now_ms, now_ms - timers.first_deadline_ms(priority::peers));
  for (int ran = 0; ran < timer_batch; ++ran) {
    const auto task = timers.take_due(priority::peers, now_ms, max_added);
    if (!task) {
      break;
    }
    task();
  }
  return served;
}

void loop::state::collect_clients() {
  if (std::exchange(clients_ready.raised, false)) {
    clients.set_time(monotonic_ms());
    while (clients.collect(0, clients_polled_ms) == poller::max_batch) {
    }
  }
}

void loop::state::run_slice(priority level) {
  const millis now_ms = charged_until_us / 1000;
  const std::uint64_t max_added = timers.added();
  const std::int64_t end_us = charged_until_us + util::priority_arbiter::slice_us;
  lags[index_of(level)].record(now_ms, now_ms - first_due_ms(level));
  const double began_cpu_ms = thread_cpu_ms();
  const std::int64_t began_us = charged_until_us;
  std::int64_t now_us = began_us;
  std::array<std::int64_t, util::priority_count> charged_us{};
  for (int calls = 0; calls < max_calls_per_slice && !is_paused(level) && now_us < end_us; ++calls) {
    charged_class() = level;
    const auto task = timers.take_due(level, now_ms, max_added);
    if (task) {
      task();
    }
    if (!clients.run_next(level) && !task) {
      break;
    }
    const std::int64_t called_us = std::exchange(now_us, monotonic_us());
    charged_us[index_of(charged_class())] += now_us - called_us;
  }
  const double processor_ms = thread_cpu_ms() - began_cpu_ms;
  charge(level);
  const auto elapsed_us = static_cast<double>(std::max<std::int64_t>(charged_until_us - began_us, 1));
  charged_us[index_of(level)] += charged_until_us - now_us;
  for (std::size_t index = 0; index < util::priority_count; ++index) {
    const double part = static_cast<double>(charged_us[index]) / elapsed_us;
    class_time& spent = thread_times_by_class()[index];
    spent.processor_ms += part * processor_ms;
    spent.elapsed_ms += part * std::min<double>(elapsed_us / 1000, util::running_clock::max_turn_ms);
  }
}

int loop::state::run_turn() {
  const std::uint64_t added_before_input = timers.added();
  const bool polls_clients = !clients_muted;
  wait_for_input();
  let_leader_go_first();
  const int served = serve_peers(added_before_input);
  collect_clients();
  if (polls_clients) {
    clients_polled_ms = polled_ms;
  }
  charge(priority::peers);
  // One slice, and then whatever minimum shares the peers have held up.
  for (auto level = arbiter.next(ready_classes()); level; level = arbiter.overdue(ready_classes())) {
    run_slice(*level);
  }
  return served;
}

loop::loop() : state_(std::make_unique<state>()) {
  raise_file_limit();
  state_->peers.add(state_->wakeup.get(), EPOLLIN | EPOLLET, state_->wakeup_ready);
  state_->peers.add(state_->clients.fd(), EPOLLIN, state_->clients_ready);
}

loop::~loop() {
  state_->name_lookups.reset();
  for (const auto& [signal, handler] : state_->signal_handlers) {
    set_signal_handler(signal, SIG_DFL);
    signal_routes[signal].wakeup = -1;
  }
  // What the tasks hold may cancel timers as it goes.
  state_->signal_handlers.clear();
  state_->posted.clear();
  state_->timers.clear();
}

void loop::run() {
  state& self = *state_;
  TOUCHLINE_ASSERT(runs_here());
  const absl::Cleanup leave = [&self, before = self.running_on.exchange(std::this_thread::get_id())] {
    self.running_on = before;
  };
  bool had_input = false;
  while (!self.stopping.exchange(false)) {
    if (had_input && self.gathers_input && self.time_to_wait_ms(now_ms()) != 0) {
      std::this_thread::sleep_for(gathering_time);
    }
    const int served = self.run_turn();
    had_input = served > 0 && served < poller::max_batch;
  }
}

void loop::stop() {
  state_->stopping = true;
  eventfd_write(state_->wakeup.get(), 1);
}

void loop::post(task work) {
  const bool from_itself = state_->running_on.load(std::memory_order_relaxed) == std::this_thread::get_id();
  if (from_itself) {  // so what a peer's message brings is known before the next client's turn
    state_->wakeup_ready.raised = true;
  }
  std::unique_lock lock(state_->posted_mutex);
  state_->posted.push_back(std::move(work));
  if (state_->posted.size() == 1 && !from_itself) {
    lock.unlock();
    eventfd_write(state_->wakeup.get(), 1);
  }
}

void loop::gather_input() {
  state_->gathers_input = true;
}

void loop::follow(loop& leader) {
  state_->leader = &leader;
}

void loop::on_signal(int signal, std::function<void()> handler) {
  state_->signal_handlers[signal] = std::move(handler);
  signal_routes.at(signal).wakeup = state_->wakeup.get();
  set_signal_handler(signal, route_signal);
}

bool loop::runs_here() const {
  const std::thread::id runner = state_->running_on.load(std::memory_order_relaxed);
  return runner == std::this_thread::get_id() || runner == std::thread::id();
}

millis loop::now_ms() const {
  return monotonic_ms();
}

millis loop::wall_ms() const {
  return read_clock_us(CLOCK_REALTIME) / 1000;
}

millis loop::running_ms() const {
  return state_->running.read(now_ms());
}

millis loop::busy_ms() const {
  return running_ms() - state_->idle_ms;
}

millis loop::lag_ms(priority level) const {
  const millis now = now_ms();
  return std::max(state_->lags[index_of(level)].peak_ms(now), now - state_->first_due_ms(level));
}

millis loop::next_tick_in_ms(millis period_ms) const {
  // Counted from the start, so that the processes of one host do not all wake together.
  return period_ms - (now_ms() - state_->started_ms) % std::gcd(period_ms, max_wait_ms);
}

loop::timer_id loop::after(millis delay_ms, priority level, std::function<void()> work) {
  TOUCHLINE_ASSERT(runs_here());
  return state_->timers.add(now_ms() + std::max<millis>(delay_ms, 0), level, std::move(work));
}

void loop::cancel(timer_id id) {
  TOUCHLINE_ASSERT(runs_here());
  state_->timers.take(id);
}

poller& loop::peer_poller() {
  return state_->peers;
}

poller& loop::client_poller() {
  return state_->clients;
}

void loop::pause(util::priority_set classes) {
  state_->paused = classes;
}

void loop::mute_clients(bool muted) {
  if (std::exchange(state_->clients_muted, muted) != muted) {
    state_->peers.change(state_->clients.fd(), muted ? 0U : EPOLLIN, state_->clients_ready);
  }
}

std::span<char> loop::read_buffer() {
  return *state_->read_buffer;
}

workers& loop::name_lookups() {
  if (!state_->name_lookups) {
    state_->name_lookups = std::make_unique<workers>(*this, name_lookup_threads, "names");
  }
  return *state_->name_lookups;
}

}  // namespace touchline::io
