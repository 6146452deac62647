// Readiness of descriptors, handed out first come, first served, in batches of a bounded size.
// A watcher may be destroyed at any time, also from its own call, once its descriptor has been removed.
#pragma once

#include <boost/intrusive/list.hpp>
#include <chrono>
#include <cstdint>

#include "io/socket.h"
#include "util/types.h"

namespace touchline::io {

class watcher
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  watcher() = default;
  watcher(const watcher&) = delete;
  watcher& operator=(const watcher&) = delete;
  virtual ~watcher() = default;

  /// `events` are epoll's, and 0 for a visit that was only asked for with revisit().
  virtual void on_ready(std::uint32_t events) = 0;

 private:
  friend class poller;
  std::uint32_t events_ = 0;
};

class poller {
 public:
  poller();

  /// On failure, errno says why.
  bool add(int fd, std::uint32_t events, watcher& target);
  void change(int fd, std::uint32_t events, watcher& target);
  /// Also forgets the events that the watcher has not been told of.
  void remove(int fd, watcher& target);
  /// Puts the watcher at the back of the queue: for one that stopped early to let others have a turn.
  void revisit(watcher& target);

  /// Waits for events, for ever if `timeout_ms` is negative, and calls at most `limit` watchers.
  /// It stops early once they have taken `budget`. Returns how many were due.
  int dispatch(millis timeout_ms, int limit, std::chrono::microseconds budget = std::chrono::hours(1));

  [[nodiscard]] bool has_queue() const { return !queue_.empty(); }
  [[nodiscard]] int fd() const { return epoll_.get(); }

  static constexpr int max_batch = 256;

 private:
  using watcher_list = boost::intrusive::list<watcher, boost::intrusive::constant_time_size<false>>;

  void collect(millis timeout_ms, int limit);

  unique_fd epoll_;
  watcher_list queue_;
};

}  // namespace touchline::io
