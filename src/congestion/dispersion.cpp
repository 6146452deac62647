#include "congestion/dispersion.h"

#include <algorithm>
#include <cmath>

namespace touchline::congestion {
namespace {

constexpr millis together_ms = 3;
constexpr std::size_t max_unpaired = 256;
constexpr double life_ms = 30'000;
/// The spread must be that many standard errors from none, which takes at least 16 viewers.
constexpr double certainty = 4;

}  // namespace

void dispersion::heard(const response& next) {
  if (const auto [before, alone] = unpaired_.try_emplace(next.offset, next); !alone) {
    add(unpaired_.extract(before).mapped(), next);
  }
  if (const auto [after, alone] = unpaired_.try_emplace(next.offset + next.bytes, next); !alone) {
    add(next, unpaired_.extract(after).mapped());
  }
  while (unpaired_.size() > max_unpaired) {
    unpaired_.erase(unpaired_.begin());
  }
}

void dispersion::add(const response& first, const response& second) {
  if (std::abs(second.sent_ms - first.sent_ms) > together_ms || first.viewer == second.viewer ||
      second.sent_ms < counts_again_ms_[second.viewer]) {
    return;
  }
  counts_again_ms_[second.viewer] = second.sent_ms + static_cast<millis>(life_ms);
  const millis since_ms = std::max<millis>(second.sent_ms - paired_ms_, 0);
  const double kept = std::exp(-static_cast<double>(since_ms) / life_ms);
  const auto spread_ms = static_cast<double>(second.delay_ms - first.delay_ms);
  paired_ms_ += since_ms;
  bytes_ = (kept * bytes_) + static_cast<double>(second.offset - first.offset);
  gaps_ms_ = (kept * gaps_ms_) + static_cast<double>(std::abs(second.sent_ms - first.sent_ms));
  spread_ms_ = (kept * spread_ms_) + spread_ms;
  spread_squares_ = (kept * kept * spread_squares_) + (spread_ms * spread_ms);
}

double dispersion::bytes_per_ms(millis now_ms) const {
  // Unless the link has at least doubled their gaps, they mostly show this server's own pace.
  const bool shown = spread_ms_ > std::max(gaps_ms_, certainty * std::sqrt(spread_squares_));
  return shown && static_cast<double>(now_ms - paired_ms_) < life_ms ? bytes_ / (gaps_ms_ + spread_ms_) : 0;
}

}  // namespace touchline::congestion
