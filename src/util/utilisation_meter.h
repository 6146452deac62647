// The share of the last stretch of time in which a thread had work to do.
#pragma once

#include <algorithm>
#include <array>

#include "util/scheduler.h"

namespace touchline::util {

class utilisation_meter {
 public:
  utilisation_meter(scheduler& clock, millis max_span_ms) : clock_(clock), sampler_(clock) {
    samples_.fill({clock.running_ms() - max_span_ms, clock.busy_ms()});
    sampler_.every(max_span_ms / static_cast<millis>(samples_.size() - 1), [this] {
      std::shift_right(samples_.begin(), samples_.end(), 1);
      samples_.front() = {clock_.running_ms(), clock_.busy_ms()};
    });
  }

  /// From 0 to 1, over that long or a little more. Time before the meter was made counts as idle.
  [[nodiscard]] double share(millis span_ms) const {
    const millis running_ms = clock_.running_ms();
    const reading& then = *std::find_if(samples_.begin(), samples_.end() - 1, [&](const reading& each) {
      return running_ms - each.running_ms >= span_ms;
    });
    return static_cast<double>(clock_.busy_ms() - then.busy_ms) /
           static_cast<double>(std::max(running_ms - then.running_ms, span_ms));
  }

 private:
  struct reading {
    millis running_ms = 0;
    millis busy_ms = 0;
  };

  scheduler& clock_;
  std::array<reading, 9> samples_;  // newest first
  timer sampler_;
};

}  // namespace touchline::util
