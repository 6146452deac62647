#include "admin/machine_summary.h"

#include <cmath>

namespace touchline::admin {
namespace {

using util::json;

double rounded(double value, double steps) {
  return std::round(value * steps) / steps;
}

}  // namespace

void machine_summary::add(const machine_status& machine) {
  ++machines_;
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
    cut_off_ += machine.report->cut_off() ? 1 : 0;
    capacity_ += machine.report->capacity();
  }
}

void machine_summary::add_figures(const status_report& report) {
  ++reporting_;
  viewers_ += report.viewers();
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
  if (silent_ + cut_off_ > 0) {
    return "degraded";
  }
  if (serving_ == 0) {
    return "unknown";
  }
  return viewers_ >= capacity_ || plain_per_s_ > 0 || refused_per_s_ > 0 ? "full" : "ok";
}

json machine_summary::to_json() const {
  const auto wait_ms = [this](double share) {
    const auto found = waits_.percentile_ms(share);
    return found ? json(*found) : json();
  };
  return {{"state", state()},
          {"machines", machines_},
          {"machines_up", reporting_},
          {"viewers", viewers_},
          {"capacity", capacity_},
          {"wait_p50_ms", wait_ms(0.5)},
          {"wait_p99_ms", wait_ms(0.99)},
          {"segments_per_s", rounded(segments_per_s_, 10)},
          {"plain_share", segments_per_s_ > 0 ? rounded(plain_per_s_ / segments_per_s_, 1e5) : 0},
          {"joins_per_s", rounded(joins_per_s_, 10)},
          {"refused_per_s", rounded(refused_per_s_, 10)},
          {"feed_lag_ms", reporting_ == 0 ? json() : json(feed_lag_ms_)}};
}

}  // namespace touchline::admin
