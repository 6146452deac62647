// Waits, in a form that workers can add together. Exact to the millisecond up to a second; above that each is
// rounded up by under 1%.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "util/types.h"

namespace touchline::rehearsal {

namespace wire {
class series;
}

/// The wait of a segment that never arrived.
constexpr millis never = std::numeric_limits<millis>::max();

class histogram {
 public:
  void add(millis wait_ms);
  void merge(const histogram& other);
  void merge(const wire::series& other);
  void write(wire::series& out) const;

  [[nodiscard]] std::uint64_t count() const { return count_; }
  /// The least wait that this share of the samples do not exceed: 0 if there are none, and nothing if it
  /// falls among those that never arrived.
  [[nodiscard]] std::optional<millis> quantile(double share) const;

 private:
  void add_to(std::size_t bucket, std::uint64_t count);

  std::vector<std::uint64_t> buckets_;  // the first counts those that never arrived
  std::uint64_t count_ = 0;
};

}  // namespace touchline::rehearsal
