// How long the slowest 1% of viewers wait for a segment, period by period.
//
// A wait counts only from the time at which the edge last woke from a freeze. The rest says nothing of its
// load, and would make players patient for seconds with an edge that may freeze again.
#pragma once

#include <array>

#include "model/tunables.h"
#include "util/scheduler.h"

namespace touchline::edge {

class delay_meter {
 public:
  explicit delay_meter(const util::scheduler& clock) : clock_(clock) {}

  void add(millis wait_ms);
  /// Returns the delay of the period that ends, which is at most `promised_ms`.
  millis end_period();

 private:
  static constexpr millis bucket_ms = 10;

  /// Since the last freeze of more than a period.
  millis awake_ms();

  const util::scheduler& clock_;
  std::array<std::uint32_t, (promised_ms / bucket_ms) + 1> waits_{};
  millis stalled_ms_ = clock_.now_ms() - clock_.running_ms();
  millis woke_ms_ = clock_.now_ms() - promised_ms;
};

}  // namespace touchline::edge
