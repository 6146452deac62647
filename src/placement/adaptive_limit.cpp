#include "placement/adaptive_limit.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace touchline::placement {
namespace {

constexpr double viewers_per_core = 4000;
constexpr std::uint64_t most_files_for_peers = 2000;

constexpr std::size_t bursts_remembered = 3;
// A move saves little compositing here and adds some there, so only a machine far past the goal gives viewers
// up, and only to one that is three times as quick. Between `recovers_below_ms` and `late_above_ms` nothing
// changes.
constexpr millis late_above_ms = 600;
constexpr millis aim_ms = 450;
constexpr millis recovers_below_ms = 400;
constexpr millis at_ease_below_ms = 200;
constexpr millis telling_write_ms = 300;
constexpr millis longest_write_ms = 1000;

constexpr double steepest_fall = 0.7;
constexpr double steepest_rise = 1.15;
/// With fewer viewers than this, lateness is not their doing.
constexpr std::uint32_t lowest_bound = 100;

/// The viewers at which a burst would end at aim_ms. Writing grows with viewers, and compositing only with
/// those who bring a new combination. The measured lateness scales that prediction.
double viewers_on_time(const pressure& burst, std::uint32_t viewers) {
  const double novelty = std::min(1.0, static_cast<double>(burst.combinations) / std::max(viewers, 1U));
  const auto write_ms = static_cast<double>(burst.write_ms + 1);
  const auto compose_ms = static_cast<double>(burst.compose_ms);
  const double growing_share = (write_ms + (compose_ms * novelty)) / (write_ms + compose_ms);
  const double slack = (static_cast<double>(aim_ms) / static_cast<double>(burst.late_ms + 1)) - 1;
  return viewers * (1 + (slack / growing_share));
}

/// The viewers that could be written to in longest_write_ms. A short burst is mostly fixed cost, and sets no
/// limit.
double viewers_written(const pressure& burst, std::uint32_t viewers) {
  if (burst.write_ms < telling_write_ms) {
    return std::numeric_limits<double>::infinity();
  }
  return static_cast<double>(viewers) * longest_write_ms / static_cast<double>(burst.write_ms);
}

}  // namespace

std::uint32_t safe_capacity(double cores, std::uint64_t file_limit) {
  const std::uint64_t for_viewers = file_limit - std::min(file_limit / 4, most_files_for_peers);
  const std::uint64_t by_cores =
      std::max<std::uint64_t>(lowest_bound, std::llround(cores * viewers_per_core));
  return static_cast<std::uint32_t>(std::clamp<std::uint64_t>(for_viewers / 2, 1, by_cores));
}

void adaptive_limit::observe(const pressure& burst, std::uint32_t viewers) {
  // Those who were moved after the burst were still here during it.
  const std::uint32_t served = std::max(viewers, std::exchange(last_viewers_, viewers));
  const pressure fresh = burst == std::exchange(last_, burst) ? pressure{} : burst;
  recent_.push_back({fresh.late_ms, viewers_on_time(fresh, served), viewers_written(fresh, served)});
  if (recent_.size() <= bursts_remembered) {
    return;
  }
  recent_.pop_front();

  const auto [soonest, latest] = std::ranges::minmax(recent_, {}, &verdict::late_ms);
  const auto [fewest, most] = std::ranges::minmax(recent_, {}, &verdict::on_time);
  running_late_ = soonest.late_ms > late_above_ms;
  at_ease_ = latest.late_ms < at_ease_below_ms;
  if (running_late_) {
    bound_ = std::min(bound_, within_range(std::max(most.on_time, served * steepest_fall)));
  } else if (latest.late_ms < recovers_below_ms) {
    const double predicted = served < lowest_bound ? capacity_ : fewest.on_time;
    bound_ = std::max(bound_, within_range(std::min(predicted, bound_ * steepest_rise)));
  }
  limit_ = within_range(std::ranges::max(recent_, {}, &verdict::written).written);
  bound_ = std::min(bound_, limit_);
}

std::uint32_t adaptive_limit::within_range(double viewers) const {
  return static_cast<std::uint32_t>(
      std::clamp<double>(viewers, std::min(lowest_bound, capacity_), capacity_));
}

}  // namespace touchline::placement
