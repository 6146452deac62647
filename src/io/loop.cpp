#include "io/loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <csignal>
#include <ctime>
#include <limits>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "io/poller.h"
#include "io/timer_queue.h"

namespace touchline::io {
namespace {

constexpr int foreground_batch = poller::max_batch;
constexpr int timer_batch = 256;
constexpr int background_batch = 64;
// A count is not enough, since one TLS handshake costs as much as hundreds of requests. The foreground has no
// such limit: a process that was kept off its core must still read its input before its timers fire.
constexpr std::chrono::milliseconds background_budget(2);
constexpr std::size_t read_buffer_bytes = std::size_t{256} << 10;
constexpr std::chrono::microseconds gathering_time(500);
constexpr std::size_t name_lookup_threads = 2;

/// All that a signal handler may touch.
struct signal_route {
  std::atomic<int> doorbell = -1;
  std::atomic<bool> raised = false;
};
std::array<signal_route, NSIG> signal_routes;

void route_signal(int signal) {
  const int saved_errno = errno;
  signal_routes[signal].raised = true;
  eventfd_write(signal_routes[signal].doorbell, 1);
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

millis read_clock_ms(clockid_t clock) {
  timespec time{};
  static_cast<void>(clock_gettime(clock, &time));
  return (time.tv_sec * 1000) + (time.tv_nsec / 1'000'000);
}

struct ready_flag final : watcher {
  void on_ready(std::uint32_t /*events*/) override { raised = true; }
  bool raised = false;
};

}  // namespace

struct loop::state {
  void run_posted();
  void run_signal_handlers();
  void run_timers(millis now_ms, timer_id newest_allowed);
  [[nodiscard]] millis time_to_wait_ms(millis now_ms) const;

  poller foreground;
  poller background;
  ready_flag background_ready;
  bool background_muted = false;
  bool gathers_input = false;
  unique_fd doorbell = checked_fd(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "an eventfd");
  ready_flag doorbell_rung;
  timer_queue timers;
  std::map<int, std::function<void()>> signal_handlers;
  // Left uninitialised, so that an idle process never touches its pages.
  std::unique_ptr<std::array<char, read_buffer_bytes>> read_buffer =
      std::make_unique_for_overwrite<std::array<char, read_buffer_bytes>>();

  std::atomic<bool> stopping = false;
  std::mutex posted_mutex;
  std::vector<std::function<void()>> posted;

  std::unique_ptr<workers> name_lookups;
};

void loop::state::run_posted() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(posted_mutex);
    tasks.swap(posted);
  }
  for (const auto& task : tasks) {
    task();
  }
}

void loop::state::run_signal_handlers() {
  for (const auto& [signal, handler] : signal_handlers) {
    if (signal_routes[signal].raised.exchange(false)) {
      handler();
    }
  }
}

void loop::state::run_timers(millis now_ms, timer_id newest_allowed) {
  for (int ran = 0; ran < timer_batch; ++ran) {
    const auto task = timers.take_due(now_ms, newest_allowed);
    if (!task) {
      return;
    }
    task();
  }
}

millis loop::state::time_to_wait_ms(millis now_ms) const {
  if (background.has_queue()) {
    return 0;
  }
  const auto deadline_ms = timers.first_deadline_ms();
  return deadline_ms ? std::max<millis>(*deadline_ms - now_ms, 0) : -1;
}

loop::loop() : state_(std::make_unique<state>()) {
  raise_file_limit();
  state_->foreground.add(state_->doorbell.get(), EPOLLIN | EPOLLET, state_->doorbell_rung);
  state_->foreground.add(state_->background.fd(), EPOLLIN, state_->background_ready);
}

loop::~loop() {
  state_->name_lookups.reset();
  for (const auto& [signal, handler] : state_->signal_handlers) {
    set_signal_handler(signal, SIG_DFL);
    signal_routes[signal].doorbell = -1;
  }
  // What the tasks hold may cancel timers as it goes.
  state_->signal_handlers.clear();
  state_->posted.clear();
  while (state_->timers.take_due(std::numeric_limits<millis>::max(), state_->timers.newest())) {
  }
}

void loop::run() {
  state& self = *state_;
  bool had_input = false;
  while (!self.stopping.exchange(false)) {
    if (had_input && self.gathers_input && !self.foreground.has_queue() &&
        self.time_to_wait_ms(now_ms()) != 0) {
      std::this_thread::sleep_for(gathering_time);
    }
    const timer_id newest_before_input = self.timers.newest();
    const int served = self.foreground.dispatch(self.time_to_wait_ms(now_ms()), foreground_batch);
    had_input = served > 0 && served < foreground_batch;
    if (std::exchange(self.doorbell_rung.raised, false)) {
      self.run_signal_handlers();
      self.run_posted();
    }
    self.run_timers(now_ms(), newest_before_input);
    if (std::exchange(self.background_ready.raised, false) || self.background.has_queue()) {
      self.background.dispatch(0, background_batch, background_budget);
    }
  }
}

void loop::stop() {
  state_->stopping = true;
  eventfd_write(state_->doorbell.get(), 1);
}

void loop::post(std::function<void()> task) {
  std::unique_lock lock(state_->posted_mutex);
  state_->posted.push_back(std::move(task));
  if (state_->posted.size() == 1) {
    lock.unlock();
    eventfd_write(state_->doorbell.get(), 1);
  }
}

void loop::gather_input() {
  state_->gathers_input = true;
}

void loop::on_signal(int signal, std::function<void()> handler) {
  state_->signal_handlers[signal] = std::move(handler);
  signal_routes.at(signal).doorbell = state_->doorbell.get();
  set_signal_handler(signal, route_signal);
}

millis loop::now_ms() const {
  return read_clock_ms(CLOCK_BOOTTIME);
}

millis loop::wall_ms() const {
  return read_clock_ms(CLOCK_REALTIME);
}

loop::timer_id loop::after(millis delay_ms, std::function<void()> task) {
  return state_->timers.add(now_ms() + std::max<millis>(delay_ms, 0), std::move(task));
}

void loop::cancel(timer_id id) {
  state_->timers.take(id);
}

poller& loop::foreground() {
  return state_->foreground;
}

poller& loop::background() {
  return state_->background;
}

void loop::mute_background(bool muted) {
  if (std::exchange(state_->background_muted, muted) != muted) {
    state_->foreground.change(state_->background.fd(), muted ? 0U : EPOLLIN, state_->background_ready);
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
