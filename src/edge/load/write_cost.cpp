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

void write_cost::record(std::uint32_t responses, millis elapsed_ms, std::uint32_t viewers) {
  for (sum* each : {&remembered_, &latest_, &burst_}) {
    each->responses += responses;
    each->ms += static_cast<double>(elapsed_ms);
  }
  if (const double most = std::max(min_responses_remembered, viewers / 2.0); remembered_.responses > most) {
    remembered_ = {most, remembered_.ms * most / remembered_.responses};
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
    remembered_.ms = std::min(remembered_.ms, remembered_.responses * burst_.ms / burst_.responses);
    before_latest_ = remembered_;
    burst_ = latest_ = {};
  }
}

millis write_cost::burst_ms(std::uint32_t viewers) const {
  const auto unwritten = static_cast<std::size_t>(std::max(viewers - burst_.responses, 0.0));
  return std::min(time_for_ms(viewers), static_cast<millis>(burst_.ms) + time_for_ms(unwritten));
}

int write_cost::responses_in(millis span_ms) const {
  return static_cast<int>(
      std::ceil(static_cast<double>(span_ms) * remembered_.responses / (remembered_.ms + 1)));
}

}  // namespace touchline::edge
