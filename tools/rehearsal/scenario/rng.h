// Seeded draws that are the same with every compiler and on every host, and cost 8 bytes a viewer.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "util/bytes.h"

namespace touchline::rehearsal {

class rng {
 public:
  explicit rng(std::uint64_t seed) : state_(seed) {}

  /// An independent stream, whatever is drawn from the result.
  [[nodiscard]] rng fork(std::uint64_t name) const { return rng(util::stable_hash(name, state_)); }

  std::uint64_t below(std::uint64_t bound) { return util::stable_hash(state_++, 1) % bound; }
  /// In [0, 1).
  double unit() { return static_cast<double>(below(steps)) / steps; }
  bool chance(double share) { return unit() < share; }
  millis between(millis min_ms, millis max_ms) {
    return min_ms + static_cast<millis>(below(static_cast<std::uint64_t>(max_ms - min_ms + 1)));
  }
  /// The time to the next of events that come at random at this rate. At most a year.
  millis gap_ms(double per_hour) {
    constexpr double hour_ms = 3.6e6;
    const double hours = per_hour > 0 ? -std::log1p(-unit()) / per_hour : INFINITY;
    return static_cast<millis>(std::min(hours, 24.0 * 365) * hour_ms);
  }

 private:
  static constexpr std::uint64_t steps = std::uint64_t{1} << 53;
  std::uint64_t state_;
};

/// Rank r, from 0, is drawn in proportion to (r + 1) to the power of minus `skew`.
class zipf {
 public:
  zipf(std::size_t ranks, double skew) {
    for (std::size_t rank = 1; rank <= ranks; ++rank) {
      sums_.push_back((sums_.empty() ? 0 : sums_.back()) + std::pow(static_cast<double>(rank), -skew));
    }
  }

  std::uint16_t draw(rng& from) const {
    const auto found = std::upper_bound(sums_.begin(), sums_.end() - 1, from.unit() * sums_.back());
    return static_cast<std::uint16_t>(found - sums_.begin());
  }

 private:
  std::vector<double> sums_;
};

}  // namespace touchline::rehearsal
