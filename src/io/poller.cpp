#include "io/poller.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <limits>

namespace touchline::io {

poller::poller() : epoll_(checked_fd(epoll_create1(EPOLL_CLOEXEC), "an epoll instance")) {}

bool poller::add(int fd, std::uint32_t events, watcher& target) {
  epoll_event interest{.events = events, .data = {.ptr = &target}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &interest) == 0;
}

void poller::change(int fd, std::uint32_t events, watcher& target) {
  epoll_event interest{.events = events, .data = {.ptr = &target}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &interest);
}

void poller::remove(int fd, watcher& target) {
  // Closing is not enough: a child between fork and exec keeps the registration alive.
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
  target.unlink();
  target.events_ = 0;
}

void poller::revisit(watcher& target) {
  if (!target.is_linked()) {
    queue_.push_back(target);
  }
}

void poller::collect(millis timeout_ms, int limit) {
  std::array<epoll_event, max_batch> events;  // NOLINT(*-member-init): the kernel fills it
  const auto timeout = static_cast<int>(std::min<millis>(timeout_ms, std::numeric_limits<int>::max()));
  int count = epoll_wait(epoll_.get(), events.data(), limit, timeout);
  if (count < 0) {
    // A process that was frozen wakes with EINTR, and must see its input before its timers.
    count = epoll_wait(epoll_.get(), events.data(), limit, 0);
  }
  for (int i = 0; i < count; ++i) {
    auto& target = *static_cast<watcher*>(events[i].data.ptr);
    target.events_ |= events[i].events;
    revisit(target);
  }
}

int poller::dispatch(millis timeout_ms, int limit, std::chrono::microseconds budget) {
  collect(has_queue() ? 0 : timeout_ms, limit);
  watcher_list batch;
  int taken = 0;
  for (; taken < limit && has_queue(); ++taken) {
    batch.splice(batch.end(), queue_, queue_.begin());
  }
  const auto deadline = std::chrono::steady_clock::now() + budget;
  while (!batch.empty()) {
    watcher& target = batch.front();
    batch.pop_front();
    target.on_ready(std::exchange(target.events_, 0));
    if (std::chrono::steady_clock::now() > deadline) {
      queue_.splice(queue_.begin(), batch);
    }
  }
  return taken;
}

}  // namespace touchline::io
