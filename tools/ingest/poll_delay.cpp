#include "ingest/poll_delay.h"

#include <algorithm>
#include <ranges>

namespace touchline::ingest {
namespace {

/// The range of a live playlist's segments. A longer wait for one is an outage.
constexpr millis min_period_ms = 500;
constexpr millis max_period_ms = 10'000;

}  // namespace

void poll_delay::observe(millis before_ms, millis arrived_ms) {
  if (arrived_ms - before_ms >= min_period_ms) {
    waits_ms_.erase(waits_ms_.begin(), waits_ms_.lower_bound(arrived_ms - max_period_ms));
    waits_ms_[arrived_ms] = std::min(arrived_ms - before_ms, max_period_ms);
  }
}

millis poll_delay::bound_ms() const {
  return waits_ms_.empty() ? max_period_ms : std::ranges::max(waits_ms_ | std::views::values);
}

}  // namespace touchline::ingest
