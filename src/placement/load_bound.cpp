#include "placement/load_bound.h"

#include <algorithm>

namespace touchline::placement {
namespace {

constexpr std::uint64_t viewers_per_thread = 4000;
constexpr std::uint64_t most_files_for_peers = 2000;

constexpr std::size_t bursts_remembered = 3;
// Nothing changes between the last two: that gap is the hysteresis.
constexpr millis aim_ms = 240;
constexpr millis late_above_ms = 300;
constexpr millis calm_below_ms = 200;
constexpr millis longest_write_ms = 1000;

constexpr double steepest_fall = 0.7;
constexpr double steepest_rise = 1.15;
/// With fewer viewers than this, lateness is not their doing.
constexpr std::uint32_t lowest_bound = 100;

/// The viewers at which a burst would end at aim_ms. Writing grows with viewers, and compositing only with
/// those who bring a new combination. The measured lateness scales that prediction.
double viewers_on_time(const strain& burst, std::uint32_t viewers) {
  const double novelty = std::min(1.0, static_cast<double>(burst.combinations) / std::max(viewers, 1U));
  const auto write_ms = static_cast<double>(burst.write_ms + 1);
  const auto compose_ms = static_cast<double>(burst.compose_ms);
  const double growing_share = (write_ms + (compose_ms * novelty)) / (write_ms + compose_ms);
  const double slack = (static_cast<double>(aim_ms) / static_cast<double>(burst.late_ms + 1)) - 1;
  return viewers * (1 + (slack / growing_share));
}

}  // namespace

std::uint32_t safe_capacity(unsigned threads, std::uint64_t file_limit) {
  const std::uint64_t for_viewers = file_limit - std::min(file_limit / 4, most_files_for_peers);
  const std::uint64_t by_cores = std::max(threads, 1U) * viewers_per_thread;
  return static_cast<std::uint32_t>(std::clamp<std::uint64_t>(for_viewers / 2, 1, by_cores));
}

void load_bound::observe(const strain& burst, std::uint32_t viewers) {
  recent_.push_back(burst == last_ ? strain{} : burst);
  last_ = burst;
  if (recent_.size() <= bursts_remembered) {
    return;
  }
  recent_.pop_front();

  const auto [best, worst] = std::ranges::minmax(recent_, {}, &strain::late_ms);
  running_late_ = best.late_ms > late_above_ms;
  if (running_late_) {
    bound_ =
        std::min(bound_, within_range(std::max(viewers_on_time(best, viewers), viewers * steepest_fall)));
  } else if (worst.late_ms < calm_below_ms) {
    const double predicted = viewers < lowest_bound ? capacity_ : viewers_on_time(worst, viewers);
    bound_ = std::max(bound_, within_range(std::min(predicted, bound_ * steepest_rise)));
  }

  // A short burst is mostly fixed cost, and says little about a long one.
  const millis write_ms = std::ranges::min(recent_, {}, &strain::write_ms).write_ms;
  limit_ =
      write_ms < late_above_ms
          ? capacity_
          : within_range(static_cast<double>(viewers) * longest_write_ms / static_cast<double>(write_ms));
  bound_ = std::min(bound_, limit_);
}

std::uint32_t load_bound::within_range(double viewers) const {
  return static_cast<std::uint32_t>(
      std::clamp<double>(viewers, std::min(lowest_bound, capacity_), capacity_));
}

}  // namespace touchline::placement
