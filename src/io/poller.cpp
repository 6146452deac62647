#include "io/poller.h"

#include <sys/epoll.h>

#include <array>

namespace touchline::io {
namespace {

/// Clients give up on a handshake within about a second, and dial again. Taken in order, a long queue would
/// spend every handshake on one who is about to. So once the first has waited this long, the newest goes
/// first.
constexpr millis max_ordered_handshake_wait_ms = 200;

}  // namespace

bool watcher::hang_up_waits() const {
  return (events_ & EPOLLRDHUP) != 0;
}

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
    target.queued_ms_ = now_ms_;
    queues_[index_of(target.level_)].push_back(target);
  }
}

void poller::set_level(watcher& target, util::priority level) {
  if (std::exchange(target.level_, level) != level && target.is_linked()) {
    target.unlink();
    revisit(target);
  }
}

int poller::collect(millis timeout_ms, millis last_polled_ms) {
  std::array<epoll_event, max_batch> events;  // NOLINT(*-member-init): the kernel fills it
  int count = epoll_wait(epoll_.get(), events.data(), max_batch, static_cast<int>(timeout_ms));
  if (count < 0) {
    // A process that was frozen wakes with EINTR, and must see its input before its timers.
    count = epoll_wait(epoll_.get(), events.data(), max_batch, 0);
  }
  for (int i = 0; i < count; ++i) {
    auto& target = *static_cast<watcher*>(events[i].data.ptr);
    if (target.events_ == 0) {
      target.ready_after_ms_ = last_polled_ms;
    }
    if ((target.events_ & EPOLLIN) == 0) {
      target.readable_by_ms_ = now_ms_;
    }
    target.events_ |= events[i].events;
    if (target.level_ == util::priority::handshakes && target.hang_up_waits()) {
      target.unlink();  // or it would keep its file until the backlog had gone
    }
    revisit(target);
  }
  return count;
}

void poller::run(watcher& target) {
  target.unlink();
  target.on_ready(std::exchange(target.events_, 0));
}

bool poller::run_next(util::priority level) {
  watcher_list& queue = queues_[index_of(level)];
  if (queue.empty()) {
    return false;
  }
  const bool newest_first = level == util::priority::handshakes &&
                            now_ms_ - queue.front().queued_ms_ > max_ordered_handshake_wait_ms;
  run(newest_first ? queue.back() : queue.front());
  return true;
}

int poller::run_batch(util::priority level) {
  watcher_list& queue = queues_[index_of(level)];
  watcher_list batch;
  int taken = 0;
  for (; taken < max_batch && !queue.empty(); ++taken) {
    batch.splice(batch.end(), queue, queue.begin());
  }
  while (!batch.empty()) {
    run(batch.front());
  }
  return taken;
}

std::optional<millis> poller::first_queued_ms(util::priority level) const {
  const watcher_list& queue = queues_[index_of(level)];
  return queue.empty() ? std::nullopt : std::optional(queue.front().queued_ms_);
}

}  // namespace touchline::io
