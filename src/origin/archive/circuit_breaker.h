// Keeps requests that can be done without from each waiting out the time-out of a server that has gone
// silent, and holding a thread meanwhile. Any answer closes it again. Threads may share it.
#pragma once

#include <chrono>
#include <mutex>
#include <optional>

namespace touchline::origin {

class circuit_breaker {
 public:
  using time_point = std::chrono::steady_clock::time_point;

  /// While it is open, it lets one request try if no other has for this long.
  static constexpr std::chrono::seconds rest{3};

  /// Unless this is false, end() must follow.
  bool try_begin(bool must_go, time_point now) {
    const std::scoped_lock held(mutex_);
    const bool goes = must_go || !failed_ || (in_flight_ == 0 && now - *failed_ >= rest);
    in_flight_ += goes ? 1 : 0;
    return goes;
  }

  /// One request that hangs while others are answered says nothing of the server.
  void end(bool answered, time_point began, time_point now) {
    const std::scoped_lock held(mutex_);
    --in_flight_;
    if (answered) {
      answered_ = now;
      failed_.reset();
    } else if (answered_ <= began && now - began >= rest) {
      failed_ = now;
    }
  }

 private:
  std::mutex mutex_;
  int in_flight_ = 0;
  time_point answered_;
  std::optional<time_point> failed_;  // while it is open
};

}  // namespace touchline::origin
