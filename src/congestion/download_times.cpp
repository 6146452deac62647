#include "congestion/download_times.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <tuple>
#include <vector>

namespace touchline::congestion {
namespace {

constexpr millis recent_ms = 2000;
/// Longer than a segment, or between two bursts only those who are still downloading would count.
constexpr millis remembered_ms = 10'000;
/// With fewer, one household's line is all of them.
constexpr std::size_t min_viewers = 3;
/// A whole number of segments, at the usual lengths.
constexpr millis busy_span_ms = 6000;
/// Less can be the jitter of a path or of this host.
constexpr millis clearly_slower_ms = 100;

/// A quicker download is on time even from the end of a burst that fills its period.
constexpr millis slow_line_ms = 300;

using times_and_bytes = std::vector<std::pair<millis, std::size_t>>;

millis percentile_ms(times_and_bytes& times, std::size_t percent) {
  std::ranges::sort(times);
  std::size_t total = 0;
  for (const auto& [took_ms, bytes] : times) {
    total += bytes;
  }
  std::size_t passed = 0;
  for (const auto& [took_ms, bytes] : times) {
    passed += bytes;
    if (passed * 100 > total * percent) {
      return took_ms;
    }
  }
  return 0;
}

/// A line that needs half of the period is late before it has taken half as long again.
bool much_slower(millis took_ms, millis best_ms) {
  return took_ms - best_ms > std::min(best_ms / 2, 2 * clearly_slower_ms);
}

double ms_per_byte(const download_times::download& each) {
  return static_cast<double>(each.took_ms) / static_cast<double>(each.bytes);
}

}  // namespace

millis download_times::record::quickest_ms() const {
  return std::max<millis>(best_ms, std::lround(best_ms_per_byte * static_cast<double>(latest.bytes)));
}

void download_times::add(records& to, const download& next, millis now_ms) {
  record& known = to[next.connection];
  const bool same_client = next.offset > known.latest.offset && now_ms - known.ended_ms < remembered_ms;
  const bool smaller = 2 * next.bytes < known.latest.bytes;
  if (same_client && smaller && now_ms - known.ended_ms < 2 * recent_ms) {
    return;
  }
  const bool comparable = same_client && !smaller && next.bytes <= 2 * known.latest.bytes;
  known = {next, now_ms, comparable ? std::min(known.best_ms, next.took_ms) : next.took_ms,
           comparable ? std::min(known.best_ms_per_byte, ms_per_byte(next)) : ms_per_byte(next),
           !same_client};
}

void download_times::keep_latest_of_each_viewer(records& all) {
  const auto rank = [](const record& each) {
    return std::tuple(each.ended_ms, each.latest.took_ms, each.latest.offset);
  };
  absl::flat_hash_map<std::uint32_t, record> latest;
  for (const auto& [connection, each] : all) {
    record& known = latest.try_emplace(each.latest.viewer, each).first->second;
    known = rank(each) > rank(known) ? each : known;
  }
  absl::erase_if(all, [&](const auto& each) {
    const std::uint32_t viewer = each.second.latest.viewer;
    return viewer != 0 && latest.at(viewer).latest.connection != each.first;
  });
}

void download_times::ended(const download& whole, millis now_ms) {
  add(records_, whole, now_ms);
  transfers_.push_back(
      {now_ms - std::max<millis>(whole.took_ms, 1), now_ms, static_cast<double>(whole.bytes)});
  by_viewer_[whole.viewer] = transfers_.back();
  slow_until_ms_ = whole.took_ms > slow_line_ms ? now_ms + remembered_ms : slow_until_ms_;
  while (now_ms - transfers_.front().ended_ms >= busy_span_ms) {
    transfers_.pop_front();
  }
  if (now_ms - swept_ms_ >= recent_ms) {
    swept_ms_ = now_ms;
    const auto is_old = [&](const auto& each) { return now_ms - each.second.ended_ms >= remembered_ms; };
    absl::erase_if(records_, is_old);
    absl::erase_if(by_viewer_, is_old);
  }
}

bool download_times::has_slow_lines(millis now_ms) const {
  return now_ms < slow_until_ms_;
}

std::optional<millis> download_times::last_ms(std::uint32_t viewer) const {
  const auto found = by_viewer_.find(viewer);
  return found == by_viewer_.end() ? std::nullopt
                                   : std::optional(found->second.ended_ms - found->second.began_ms);
}

/// The link's speed is what all downloads together reach for the fastest quarter of their bytes.
double download_times::busy_share(millis now_ms) const {
  std::map<millis, double> speed_changes;
  double bytes = 0;
  for (const transfer& each : transfers_) {
    if (now_ms - each.ended_ms < busy_span_ms) {
      const double speed = each.bytes / static_cast<double>(each.ended_ms - each.began_ms);
      speed_changes[each.began_ms] += speed;
      speed_changes[each.ended_ms] -= speed;
      bytes += each.bytes;
    }
  }
  std::multimap<double, double, std::greater<>> bytes_by_speed;
  double speed = 0;
  millis since_ms = now_ms;
  for (const auto& [at_ms, change] : speed_changes) {
    bytes_by_speed.emplace(speed, speed * static_cast<double>(at_ms - since_ms));
    speed += change;
    since_ms = at_ms;
  }
  double passed = 0;
  for (const auto& [reached, carried] : bytes_by_speed) {
    passed += carried;
    if (4 * passed > bytes) {
      return bytes / reached / busy_span_ms;
    }
  }
  return 0;
}

download_stats download_times::stats(std::span<const download> under_way, millis now_ms) const {
  records all = records_;
  absl::erase_if(all, [&](const auto& each) { return now_ms - each.second.ended_ms >= remembered_ms; });
  const auto ended_within = [&](millis span_ms) {
    times_and_bytes times;
    for (const auto& [connection, each] : all) {
      if (now_ms - each.ended_ms < span_ms) {
        times.emplace_back(each.latest.took_ms, each.latest.bytes);
      }
    }
    return times;
  };
  // A burst that has only just been written would otherwise look quick.
  times_and_bytes recent = ended_within(recent_ms);
  const millis usual_ms = percentile_ms(recent, 50);
  for (const download& each : under_way) {
    const auto known = all.find(each.connection);
    if (each.took_ms >= (known == all.end() ? usual_ms : known->second.latest.took_ms)) {
      add(all, each, now_ms);
    }
  }
  keep_latest_of_each_viewer(all);
  recent = ended_within(recent_ms);
  times_and_bytes remembered = ended_within(remembered_ms);
  times_and_bytes at_best;
  times_and_bytes settled;
  std::size_t slower = 0;
  double least_ms_per_byte = std::numeric_limits<double>::infinity();
  for (const auto& [connection, each] : all) {
    at_best.emplace_back(each.quickest_ms(), each.latest.bytes);
    if (!each.first) {
      settled.emplace_back(each.latest.took_ms, each.latest.bytes);
    }
    slower += much_slower(each.latest.took_ms, each.quickest_ms()) ? 1 : 0;
    least_ms_per_byte = std::min(least_ms_per_byte, ms_per_byte(each.latest));
  }
  times_and_bytes at_fastest = remembered;
  for (auto& [took_ms, bytes] : at_fastest) {
    took_ms = std::lround(least_ms_per_byte * static_cast<double>(bytes));
  }
  const millis fastest_quarter_ms = percentile_ms(remembered, 25);
  const millis best_ms = percentile_ms(at_best, 25);
  const bool slowed = all.size() >= min_viewers && slower > 1 && much_slower(fastest_quarter_ms, best_ms);
  return {.median_ms = percentile_ms(recent, 50),
          .samples = recent.size(),
          .fastest_quarter_ms = fastest_quarter_ms,
          .settled_quarter_ms = settled.empty() ? std::nullopt : std::optional(percentile_ms(settled, 25)),
          .slowed = slowed,
          .at_fastest_ms = percentile_ms(at_fastest, 25),
          .busy_share = fastest_quarter_ms - best_ms >= clearly_slower_ms ? busy_share(now_ms) : 0};
}

}  // namespace touchline::congestion
