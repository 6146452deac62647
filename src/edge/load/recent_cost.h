// What one viewer has cost in the last few segment periods. The highest counts, since bursts vary and whoever
// has been admitted stays. A smaller audience's cost is spread over today's, since much of it is fixed.
#pragma once

#include <algorithm>
#include <array>

namespace touchline::edge {

class recent_cost {
 public:
  /// Once a period: that many viewers cost that much together.
  void add(double total, double viewers) {
    std::shift_right(periods_.begin(), periods_.end(), 1);
    periods_.front() = {total, viewers};
  }

  [[nodiscard]] double each() const {
    double highest = 0;
    for (const period& past : periods_) {
      highest = std::max(highest, past.total / std::max({past.viewers, periods_.front().viewers, 1.0}));
    }
    return highest;
  }

 private:
  struct period {
    double total = 0;
    double viewers = 0;
  };

  std::array<period, 5> periods_{};  // the newest first
};

}  // namespace touchline::edge
