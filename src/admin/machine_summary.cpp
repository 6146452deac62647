#include "admin/machine_summary.h"

#include <cmath>

#include "model/tunables.h"

namespace touchline::admin {
namespace {

using util::json;

/// A site is well if this share of its segments are.
constexpr double most = 0.99;

double rounded(double value, double steps) {
  return std::round(value * steps) / steps;
}

}  // namespace

void machine_summary::add(const machine_status& machine) {
  ++machines_;
  viewers_ += machine.viewers;
  if (machine.report != nullptr) {
    add_figures(*machine.report);
  }
  if (machine.drained) {
    return;
  }
  ++in_service_;
  silent_ += machine.silent ? 1 : 0;
  if (machine.report != nullptr) {
    ++serving_;
    unwell_ += machine.report->cut_off() || !machine.problem.empty() ? 1 : 0;
    without_feed_ += machine.report->current() ? 0 : 1;
    add_load(*machine.report);
  }
}

void machine_summary::add_load(const status_report& report) {
  capacity_ += report.capacity();
  limit_ += report.has_limit() ? report.limit() : report.capacity();
  limit_with_reserve_ += report.has_limit_with_reserve() ? report.limit_with_reserve() : report.capacity();
  delay_ms_ = std::max<millis>(delay_ms_, report.delay_ms());
  judged_slow_ += report.judged_slow() ? 1 : 0;
  if (report.judged_slow()) {
    viewers_short_of_[shortage::processor] += report.viewers();
  } else if (report.short_of() != 0 && report.short_of() <= static_cast<std::uint32_t>(shortage::network)) {
    viewers_short_of_[static_cast<shortage>(report.short_of())] += report.viewers();
  }
}

void machine_summary::add_figures(const status_report& report) {
  ++reporting_;
  places_ += report.viewers();
  feed_lag_ms_ = std::max<millis>(feed_lag_ms_, report.feed_lag_ms());
  const double window_s = std::max(report.window_ms(), 1U) / 1000.0;
  segments_per_s_ += static_cast<double>(report.segments()) / window_s;
  plain_per_s_ += static_cast<double>(report.plain()) / window_s;
  joins_per_s_ += static_cast<double>(report.joins()) / window_s;
  refused_per_s_ += static_cast<double>(report.refused()) / window_s;
  for (int i = 0; i < report.waits_size() && i < std::ssize(waits_.buckets); ++i) {
    waits_.buckets[i] += report.waits(i);
  }
  for (const auto& [from, count] : report.guests()) {
    guests_[from] += count;
  }
}

std::string_view machine_summary::state() const {
  if (in_service_ == 0) {
    return "draining";
  }
  if (silent_ == in_service_) {
    return "down";
  }
  if (silent_ + unwell_ > 0) {
    return "degraded";
  }
  if (serving_ == 0) {
    return "unknown";
  }
  if (judged_slow_ > 0) {  // it may have no viewers left, and so no delay
    return "slow";
  }
  if (places_ >= limit_ || refused_per_s_ > 0) {
    return "full";
  }
  // A machine works out its delay when a period ends, so the waits can show a slow burst first.
  if (std::max(delay_ms_, waits_.percentile_ms(most).value_or(0)) > on_time_ms) {
    return "slow";
  }
  return plain_per_s_ > (1 - most) * segments_per_s_ ? "plain" : "ok";
}

json machine_summary::to_json() const {
  const auto wait_ms = [this](double share) {
    const auto found = waits_.percentile_ms(share);
    return found ? json(*found) : json();
  };
  const auto commonest =
      std::ranges::max_element(viewers_short_of_, {}, [](const auto& entry) { return entry.second; });
  return {{"state", state()},
          {"short_of", commonest == viewers_short_of_.end() ? json() : json(name_of(commonest->first))},
          {"machines", machines_},
          {"machines_up", reporting_},
          {"viewers", viewers_},
          {"capacity", capacity_},
          {"limit", limit_},
          {"limit_with_reserve", limit_with_reserve_},
          {"delay_ms", serving_ == 0 ? json() : json(delay_ms_)},
          {"wait_p50_ms", wait_ms(0.5)},
          {"wait_p99_ms", wait_ms(0.99)},
          {"segments_per_s", rounded(segments_per_s_, 10)},
          {"plain_share", segments_per_s_ > 0 ? rounded(plain_per_s_ / segments_per_s_, 1e5) : 0},
          {"joins_per_s", rounded(joins_per_s_, 10)},
          {"refused_per_s", rounded(refused_per_s_, 10)},
          {"feed_lag_ms", reporting_ == 0 ? json() : json(feed_lag_ms_)}};
}

}  // namespace touchline::admin
