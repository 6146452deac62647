// The longest gap that recurs between one peer's keepalives. A starved machine or a full link delays them at
// every burst, so a gap that has come in two of the last few periods is usual. One hiccup is not.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "model/types.h"

namespace touchline::cluster {

class keepalive_gaps {
 public:
  void add(millis gap_ms, millis now_ms) {
    const millis period = now_ms / segment_period_ms;
    const millis passed = std::min<millis>(period - std::exchange(period_, period), periods_kept);
    std::shift_right(longest_ms_.begin(), longest_ms_.end(), passed);
    std::fill_n(longest_ms_.begin(), passed, 0);
    if (gap_ms <= segment_period_ms) {  // a longer one is an outage, or the time before the first keepalive
      longest_ms_.front() = std::max(longest_ms_.front(), gap_ms);
    }
  }

  [[nodiscard]] millis usual_ms() const {
    std::array sorted = longest_ms_;
    std::ranges::sort(sorted, std::greater());
    return sorted[1];
  }

  /// The longest of the last keepalive's period and the one before.
  [[nodiscard]] millis recent_ms() const { return std::max(longest_ms_[0], longest_ms_[1]); }

 private:
  static constexpr std::size_t periods_kept = 4;

  std::array<millis, periods_kept> longest_ms_{};  // of each period, the newest first
  millis period_ = 0;
};

}  // namespace touchline::cluster
