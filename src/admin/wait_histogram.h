// Viewers' waits, counted in buckets so that machines' counts add up to a site's percentiles.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <optional>

#include "util/types.h"

namespace touchline::admin {

/// Part of the wire format. The last bucket also takes everything longer.
constexpr auto wait_bounds_ms = std::to_array<millis>(
    {2, 5, 10, 15, 20, 30, 40, 50, 65, 80, 100, 125, 150, 200, 250, 300, 400, 600, 1000, 1500, 2000, 5000});

struct wait_histogram {
  std::array<std::uint64_t, wait_bounds_ms.size()> buckets{};

  void record(millis wait_ms) {
    ++buckets[std::lower_bound(wait_bounds_ms.begin(), wait_bounds_ms.end() - 1, wait_ms) -
              wait_bounds_ms.begin()];
  }

  /// The upper bound of the bucket that holds this share of the waits.
  [[nodiscard]] std::optional<millis> percentile_ms(double share) const {
    const auto total = static_cast<double>(std::accumulate(buckets.begin(), buckets.end(), std::uint64_t{0}));
    std::uint64_t seen = 0;
    for (std::size_t i = 0; total > 0 && i < buckets.size(); ++i) {
      seen += buckets[i];
      if (static_cast<double>(seen) >= share * total) {
        return wait_bounds_ms[i];
      }
    }
    return std::nullopt;
  }
};

}  // namespace touchline::admin
