#include "edge/cdn/miss_budget.h"

#include <algorithm>
#include <utility>

namespace touchline::edge {
namespace {

/// The slowest of a segment's live viewers asks for it this many periods after the first.
constexpr std::uint32_t periods_remembered = 5;
constexpr double kept_after_failure = 0.8;
constexpr double regained_each_period = 1.1;
/// The ratio is always allowed to be this bad, since other edges' viewers may stop filling the cache.
constexpr double least_miss_ratio = 0.01;

}  // namespace

void miss_budget::share(std::shared_ptr<miss_tally> tally) {
  tally_ = std::move(tally);
  offered_before_ = missed_before_ = carried_before_ = failures_before_ = 0;
}

bool miss_budget::admit(std::uint64_t object, std::size_t bytes, room spare, millis now_ms) {
  if (admitted_.contains(object)) {
    return true;
  }
  const auto size = static_cast<double>(bytes);
  largest_ = std::max(largest_, size);
  const double each_period = std::clamp(spare.each_period, 0.0, ceiling_);
  if (const millis passed_ms = now_ms - std::exchange(drained_ms_, now_ms); passed_ms > 0) {
    backlog_ = std::max(backlog_ - (each_period * static_cast<double>(passed_ms) / segment_period_ms), 0.0);
  }
  if (backlog_ + (size * miss_ratio_) > std::min(spare.in_time, each_period)) {
    return false;
  }
  backlog_ += size * miss_ratio_;
  tally_->offered_bytes += bytes;
  admitted_.emplace(object, period_);
  return true;
}

void miss_budget::end_period() {
  const auto since = [](std::uint64_t now, std::uint64_t& before) {
    return static_cast<double>(now - std::exchange(before, now));
  };
  const double offered = since(tally_->offered_bytes, offered_before_);
  const double missed = since(tally_->missed_bytes, missed_before_);
  const double carried = since(tally_->carried_bytes, carried_before_) / tally_->loops;
  const bool failed = since(tally_->failures, failures_before_) > 0;
  // A bad ratio is believed at once and a good one by halves, so what is offered at most doubles. It is above
  // 1 where several caches fetch one object. With nothing offered, what was known grows stale.
  miss_ratio_ =
      offered > 0 ? std::max({missed / offered, miss_ratio_ / 2, least_miss_ratio}) : (miss_ratio_ + 1) / 2;
  ceiling_ = failed ? std::min(ceiling_, carried) * kept_after_failure
                    : (ceiling_ * regained_each_period) + largest_;
  ++period_;
  absl::erase_if(admitted_, [this](const auto& each) { return period_ - each.second > periods_remembered; });
}

}  // namespace touchline::edge
