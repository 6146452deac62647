#include "edge/load/write_cost.h"

#include <algorithm>
#include <cmath>

#include "util/running_clock.h"

namespace touchline::edge {
namespace {

constexpr double min_responses_remembered = 1000;
/// One stall can take up half of this, and so no more than double the cost.
constexpr double latest_span_ms = 2 * util::running_clock::max_turn_ms;
/// Fewer say more about those stalls than about writing.
constexpr double min_latest_responses = 250;
constexpr double steep_rise = 3;

}  // namespace

void write_cost::record(std::uint32_t responses, millis elapsed_ms, double processor_ms,
                        std::uint32_t viewers) {
  for (sum* each : {&remembered_, &latest_, &burst_}) {
    each->responses += responses;
    each->ms += static_cast<double>(elapsed_ms);
    each->denied_ms += static_cast<double>(elapsed_ms) - processor_ms;
  }
  if (const double most = std::max(min_responses_remembered, viewers / 2.0); remembered_.responses > most) {
    remembered_ = remembered_.scaled_to(most);
  }
  if (latest_.ms < latest_span_ms || latest_.responses < min_latest_responses) {
    return;
  }
  const double expected_ms = latest_.responses * before_latest_.ms / before_latest_.responses;
  if (expected_ms > 0 && latest_.ms > steep_rise * expected_ms) {
    remembered_ = latest_;
  }
  before_latest_ = remembered_;
  latest_ = {};
}

millis write_cost::time_for_ms(std::size_t responses) const {
  return static_cast<millis>(static_cast<double>(responses) * remembered_.ms / remembered_.responses);
}

void write_cost::begin_burst(std::uint32_t viewers) {
  if (2 * burst_.responses > viewers) {
    remembered_ = std::ranges::min(remembered_, burst_.scaled_to(remembered_.responses), {}, &sum::ms);
    before_latest_ = remembered_;
    burst_ = latest_ = {};
  }
}

millis write_cost::denied_ms(std::uint32_t viewers) const {
  const sum unwritten = remembered_.scaled_to(std::max(viewers - burst_.responses, 0.0));
  return std::lround(
      std::min(remembered_.scaled_to(viewers).denied_ms, burst_.denied_ms + unwritten.denied_ms));
}

int write_cost::responses_in(millis span_ms) const {
  return static_cast<int>(
      std::ceil(static_cast<double>(span_ms) * remembered_.responses / (remembered_.ms + 1)));
}

}  // namespace touchline::edge
