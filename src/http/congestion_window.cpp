#include "http/congestion_window.h"

#include <algorithm>
#include <utility>

#include "util/tunable.h"

namespace touchline::http {
namespace {

util::tunable<millis> link_queue_ms(
    {"link_queue_ms", 10, "ms", 1, 10'000,
     "The queue that large responses may build on the machine's link. Further ones wait in the server."});

/// One or two delayed clients are no evidence against the link.
constexpr std::size_t min_samples = 3;
/// Each round without a queue grows the window by this much more than the last, until it doubles.
constexpr double growth_step = 1.0 / 32;
/// Longer than the gap between two bursts, so that it includes the start of one.
constexpr millis base_span_ms = 10'000;
constexpr double min_bytes = 64 << 10;

}  // namespace

void congestion_window::observe(const sample& seen, millis now_ms) {
  const millis base_ms = base_delay_ms(seen.delay_ms, now_ms);
  if (seen.in_flight < bytes() / 2) {
    return;  // it says nothing about a window of this size
  }
  if (!round_) {
    round_ = {.began_ms = now_ms};
  }
  ++round_->samples;
  round_->most_in_flight = std::max(round_->most_in_flight, seen.in_flight);
  round_->least_delay_ms = std::min(round_->least_delay_ms, seen.delay_ms - base_ms);
  // The nearest clients are the first to show that what was ahead of them has passed.
  round_->least_trip_ms = std::min(round_->least_trip_ms, seen.round_trip_ms + base_ms);
  if (round_->samples >= min_samples && now_ms - round_->began_ms >= round_->least_trip_ms) {
    resize(*round_);
    round_.reset();
  }
}

void congestion_window::resize(const round& ended) {
  round_trip_ms_ = ended.least_trip_ms;
  const auto in_flight = static_cast<double>(ended.most_in_flight);
  if (ended.least_delay_ms <= link_queue_ms()) {
    bytes_ = std::clamp(in_flight * (1 + growth_), bytes_, bytes_ * (1 + growth_));
    growth_ = std::min(growth_ + growth_step, 1.0);
    return;
  }
  const double fitting = in_flight * static_cast<double>(round_trip_ms_ + link_queue_ms()) /
                         static_cast<double>(round_trip_ms_ + ended.least_delay_ms);
  bytes_ = std::max(std::clamp(fitting, bytes_ / 2, bytes_), min_bytes);
  growth_ = growth_step;
}

double congestion_window::ms_per_byte() const {
  return growth_ < 1 ? static_cast<double>(round_trip_ms_) / bytes_ : 0;
}

millis congestion_window::base_delay_ms(millis delay_ms, millis now_ms) {
  auto& [current, last] = base_delays_ms_;
  if (now_ms - span_began_ms_ >= base_span_ms) {
    span_began_ms_ = now_ms;
    last = std::exchange(current, std::nullopt);
  }
  current = std::min(current.value_or(delay_ms), delay_ms);
  return std::min(*current, last.value_or(*current));
}

}  // namespace touchline::http
