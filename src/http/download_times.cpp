#include "http/download_times.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace touchline::http {
namespace {

constexpr millis recent_ms = 2000;
/// Longer than a segment, or between two bursts only those who are still downloading would count.
constexpr millis remembered_ms = 10'000;
/// With fewer, one household's line is all of them.
constexpr std::size_t min_connections = 3;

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

bool much_slower(millis took_ms, millis best_ms) {
  return 2 * took_ms > 3 * best_ms;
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
           comparable ? std::min(known.best_ms_per_byte, ms_per_byte(next)) : ms_per_byte(next)};
}

void download_times::ended(const download& whole, millis now_ms) {
  add(records_, whole, now_ms);
  if (now_ms - swept_ms_ >= recent_ms) {
    swept_ms_ = now_ms;
    absl::erase_if(records_,
                   [&](const auto& each) { return now_ms - each.second.ended_ms >= remembered_ms; });
  }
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
  recent = ended_within(recent_ms);
  times_and_bytes remembered = ended_within(remembered_ms);
  times_and_bytes at_best;
  std::size_t slowed = 0;
  for (const auto& [connection, each] : all) {
    at_best.emplace_back(each.quickest_ms(), each.latest.bytes);
    slowed += much_slower(each.latest.took_ms, each.quickest_ms()) ? 1 : 0;
  }
  const millis fastest_quarter_ms = percentile_ms(remembered, 25);
  return {.median_ms = percentile_ms(recent, 50),
          .samples = recent.size(),
          .fastest_quarter_ms = fastest_quarter_ms,
          .slowed = all.size() >= min_connections && slowed > 1 &&
                    much_slower(fastest_quarter_ms, percentile_ms(at_best, 25))};
}

}  // namespace touchline::http
