// Whether to render an object here although a site peer has been asked for it. Hedges are a share of the
// work that this machine has done, at most: without a budget they load the machines, which then look late,
// and cause more.
#pragma once

#include "model/tunables.h"
#include "util/metrics.h"
#include "util/scheduler.h"
#include "util/token_bucket.h"

namespace touchline::render {

class hedge_policy {
 public:
  explicit hedge_policy(const util::scheduler& clock)
      : clock_(clock), budget_(0, tune::hedge_burst(), clock.now_ms()) {}

  void count_work() { budget_.add(tune::hedge_share(), clock_.now_ms()); }
  /// Spends from the budget if it says yes.
  bool allow() {
    if (budget_.available(clock_.now_ms()) == 0) {
      return false;
    }
    budget_.spend(clock_.now_ms());
    hedges_.Increment();
    return true;
  }

 private:
  const util::scheduler& clock_;
  util::token_bucket budget_;
  prometheus::Counter& hedges_ = util::counter("touchline_composites_taken_back_total",
                                               "Composites made here because their owner's were late.");
};

}  // namespace touchline::render
