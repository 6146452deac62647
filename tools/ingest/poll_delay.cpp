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
  opened_ms_ = opened_ms_.value_or(before_ms);
  if (const millis wait_ms = arrived_ms - before_ms; wait_ms >= min_period_ms) {
    const millis period_ms = std::min(arrived_ms - download_began_ms(wait_ms), max_period_ms);
    polls_.erase(polls_.begin(), polls_.lower_bound(arrived_ms - max_period_ms));
    polls_[arrived_ms] = {wait_ms, period_ms};
  }
}

/// A wait that is much shorter than both this one and another was a pause within the download.
millis poll_delay::download_began_ms(millis wait_ms) const {
  millis longest_ms = 0;
  millis began_ms = opened_ms_.value_or(0);
  for (const auto& [ended_ms, each] : polls_) {
    longest_ms = std::max(longest_ms, each.wait_ms);
    began_ms = 2 * each.wait_ms >= std::min(wait_ms, longest_ms) ? ended_ms : began_ms;
  }
  return began_ms;
}

millis poll_delay::bound_ms() const {
  return polls_.empty()
             ? max_period_ms
             : std::ranges::max(polls_ | std::views::values | std::views::transform(&poll::period_ms));
}

}  // namespace touchline::ingest
