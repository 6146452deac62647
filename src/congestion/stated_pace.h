// The pace of a link whose rate is stated, which the send windows of all of a process's loops draw on. A loop
// that sends alone has all of the rate, and together they have no more. Any thread may use it.
#pragma once

#include <algorithm>
#include <atomic>

namespace touchline::congestion {

class stated_pace {
 public:
  /// Until when some of the link's time has been given out, on the monotonic clock.
  class schedule {
   public:
    [[nodiscard]] double until_ms() const { return until_ms_.load(std::memory_order_relaxed); }
    /// Takes that much of it, after what has been given out and no earlier than `from_ms`.
    void take(double from_ms, double length_ms) {
      double before = until_ms();
      while (length_ms > 0 && !until_ms_.compare_exchange_weak(before, std::max(before, from_ms) + length_ms,
                                                               std::memory_order_relaxed)) {
      }
    }

   private:
    std::atomic<double> until_ms_ = 0;
  };

  schedule all;
  schedule spare;  // for large answers that can wait
};

}  // namespace touchline::congestion
