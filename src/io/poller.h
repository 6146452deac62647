// Readiness of descriptors. Ready watchers wait in one queue for each priority class, first come, first
// served, but for a backlog of handshakes. A watcher may be destroyed at any time, also from its own call,
// once its descriptor has been removed.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <optional>

#include "io/socket.h"
#include "util/priority.h"
#include "util/types.h"

namespace touchline::io {

class watcher
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit watcher(util::priority level = util::priority::peers) : level_(level) {}
  watcher(const watcher&) = delete;
  watcher& operator=(const watcher&) = delete;
  virtual ~watcher() = default;

  /// `events` are epoll's, and 0 for a visit that was only requested with revisit().
  virtual void on_ready(std::uint32_t events) = 0;

  [[nodiscard]] util::priority level() const { return level_; }
  /// The events that it was last told of happened no earlier than this, on the monotonic clock.
  [[nodiscard]] millis ready_after_ms() const { return ready_after_ms_; }
  /// Its input, if it was told of any, had come by this time.
  [[nodiscard]] millis readable_by_ms() const { return readable_by_ms_; }
  /// The other end has closed, and the watcher has yet to be told.
  [[nodiscard]] bool hang_up_waits() const;

 private:
  friend class poller;
  millis readable_by_ms_ = 0;
  millis ready_after_ms_ = 0;
  millis queued_ms_ = 0;
  std::uint32_t events_ = 0;
  util::priority level_;
};

class poller {
 public:
  static constexpr int max_batch = 256;

  poller();

  /// On failure, errno says why.
  bool add(int fd, std::uint32_t events, watcher& target);
  void change(int fd, std::uint32_t events, watcher& target);
  /// Also forgets the events that the watcher has not been told of.
  void remove(int fd, watcher& target);
  /// Puts the watcher at the back of its queue: for one that stopped early to let others have a turn.
  void revisit(watcher& target);
  /// Moves the watcher to another class, and to the back of that class's queue if it was waiting.
  void set_level(watcher& target, util::priority level);

  // The rest is for the loop.

  /// The time with which watchers are stamped as they join a queue.
  void set_time(millis now_ms) { now_ms_ = now_ms; }
  /// Waits for events, and queues the watchers of at most `max_batch`. Returns how many there were.
  /// `last_polled_ms` is when the descriptors were last known to have none.
  int collect(millis timeout_ms, millis last_polled_ms);
  /// Calls the first watcher in the class's queue, or the last of a backlog of handshakes. False if there is
  /// none.
  bool run_next(util::priority level);
  /// Calls the class's watchers that are waiting now, at most `max_batch` of them. Returns how many.
  int run_batch(util::priority level);
  /// When the first watcher in the class's queue joined it.
  [[nodiscard]] std::optional<millis> first_queued_ms(util::priority level) const;
  [[nodiscard]] int fd() const { return epoll_.get(); }

 private:
  using watcher_list = boost::intrusive::list<watcher, boost::intrusive::constant_time_size<false>>;

  static void run(watcher& target);

  unique_fd epoll_;
  std::array<watcher_list, util::priority_count> queues_;
  millis now_ms_ = 0;
};

}  // namespace touchline::io
