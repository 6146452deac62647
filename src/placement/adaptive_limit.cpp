#include "placement/adaptive_limit.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>

#include "model/tunables.h"

namespace touchline::placement {
namespace {

constexpr std::uint64_t max_files_for_peers = 2000;
constexpr std::size_t windows_remembered = 3;
constexpr double steepest_fall = 0.7;
constexpr double steepest_rise = 1.15;
/// With fewer viewers than this, lateness is not their doing.
constexpr std::uint32_t min_bound = 100;
constexpr double unlimited = std::numeric_limits<double>::infinity();

/// Shares of the goal. A late machine gives viewers up until it is at the first, and others take them up to
/// the second. Between that and the goal nothing moves.
constexpr double shedding_aim = 5.0 / 6;
constexpr double taking_aim = 0.9;

/// The viewers at which a burst would take `aim` times the goal. Writing grows with viewers, and
/// compositing only with those who bring a new combination. The measured lateness scales that prediction.
double viewers_on_time(const pressure& window, std::uint32_t viewers, double aim) {
  const double novelty = std::min(1.0, static_cast<double>(window.combinations) / std::max(viewers, 1U));
  const auto write_ms = static_cast<double>(window.write_ms + 1);
  const auto compose_ms = static_cast<double>(window.compose_ms);
  const double growing_share = (write_ms + (compose_ms * novelty)) / (write_ms + compose_ms);
  const double aim_ms = static_cast<double>(on_time_ms) * aim;
  const double slack = (aim_ms / static_cast<double>(window.late_ms + 1)) - 1;
  return viewers * (1 + (slack / growing_share));
}

}  // namespace

std::uint32_t safe_capacity(double cores, std::uint64_t file_limit) {
  const std::uint64_t for_viewers = file_limit - std::min(file_limit / 4, max_files_for_peers);
  const std::uint64_t by_cores =
      std::max<std::uint64_t>(min_bound, std::llround(cores * tune::viewers_per_core()));
  return static_cast<std::uint32_t>(std::clamp<std::uint64_t>(for_viewers / 2, 1, by_cores));
}

void adaptive_limit::observe(const pressure& window, std::uint32_t viewers) {
  // Those who were moved during the window were still served in it.
  const std::uint32_t before = std::exchange(last_viewers_, viewers);
  const std::uint32_t served = std::max(viewers, before);
  const std::uint32_t throughout = std::min(viewers, before);
  recent_.push_back({window.late_ms, viewers_on_time(window, served, shedding_aim),
                     throughout < min_bound ? unlimited : viewers_on_time(window, throughout, taking_aim)});
  if (recent_.size() <= windows_remembered) {
    return;
  }
  recent_.pop_front();

  const auto [soonest, latest] = std::ranges::minmax(recent_, {}, &estimate::late_ms);
  const bool all_on_time = latest.late_ms <= on_time_ms;
  running_late_ = running_late_ ? !all_on_time : soonest.late_ms > on_time_ms;
  // The lowest, since whoever has been taken stays.
  takes_up_to_ = all_on_time ? within_range(std::ranges::min(recent_, {}, &estimate::takes).takes) : 0;
  if (running_late_) {
    bound_ = std::min(bound_, within_range(std::max(median(&estimate::on_time), served * steepest_fall)));
  } else if (latest.late_ms < on_time_ms * 2 / 3) {
    const double predicted =
        served < min_bound ? capacity_ : std::ranges::min(recent_, {}, &estimate::on_time).on_time;
    bound_ = std::max(bound_, within_range(std::min(predicted, bound_ * steepest_rise)));
  }
}

double adaptive_limit::median(double estimate::* figure) const {
  std::array<double, windows_remembered> figures{};
  std::ranges::transform(recent_, figures.begin(), figure);
  std::ranges::sort(figures);
  return figures[windows_remembered / 2];
}

std::uint32_t adaptive_limit::within_range(double viewers) const {
  return static_cast<std::uint32_t>(std::clamp<double>(viewers, std::min(min_bound, capacity_), capacity_));
}

}  // namespace touchline::placement
