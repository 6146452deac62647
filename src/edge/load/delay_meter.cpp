#include "edge/load/delay_meter.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace touchline::edge {

millis delay_meter::awake_ms() {
  const millis now_ms = clock_.now_ms();
  const millis stalled_ms = now_ms - clock_.running_ms();
  if (stalled_ms - std::exchange(stalled_ms_, stalled_ms) > segment_period_ms) {
    woke_ms_ = now_ms;
  }
  return now_ms - woke_ms_;
}

void delay_meter::add(millis wait_ms) {
  ++waits_.at(static_cast<std::size_t>(std::min({wait_ms, awake_ms(), promised_ms}) / bucket_ms));
}

millis delay_meter::end_period() {
  const auto waits = std::exchange(waits_, {});
  std::uint32_t forgiven = std::reduce(waits.begin(), waits.end()) / 100;
  std::size_t bucket = waits.size() - 1;
  for (; bucket > 0 && waits.at(bucket) <= forgiven; --bucket) {
    forgiven -= waits.at(bucket);
  }
  return std::min(static_cast<millis>(bucket) * bucket_ms, awake_ms());
}

}  // namespace touchline::edge
