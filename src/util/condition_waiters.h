// A wait list for callers who have a condition to wait for and nothing to keep but a callback.
#pragma once

#include "util/wait_list.h"

namespace touchline::util {

class condition_waiters {
 public:
  /// Waiters are resumed in that class, a slice at a time.
  condition_waiters(scheduler& clock, priority level);

  /// Runs `resume` once: now if `ready()`, else when it is found so after a notify(), else at the timeout.
  void wait(std::function<bool()> ready, millis timeout_ms, std::function<void()> resume);
  /// Something has happened that the conditions depend on.
  void notify();

  [[nodiscard]] std::size_t size() const { return parked_.size(); }

 private:
  struct waiter {
    std::function<bool()> ready;
    std::function<void()> resume;
  };

  void check_some();

  scheduler& clock_;
  wait_list<waiter> parked_;
  std::vector<wait_id> unchecked_;
  timer timer_;
};

}  // namespace touchline::util
