// How many viewers a machine can serve on time. Above this bound viewers go elsewhere if anywhere is better,
// but none is refused. It starts at the capacity, and follows the last few periods, for all matches together.
//
// One or two bad periods, as after a pause, change nothing.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "placement/placement_service.h"

namespace touchline::placement {

/// For a machine with no capacity setting. It leaves files for a reserve as large again, and for peers.
std::uint32_t safe_capacity(double cores, std::uint64_t file_limit);

class adaptive_limit {
 public:
  explicit adaptive_limit(std::uint32_t capacity)
      : capacity_(capacity), bound_(capacity), takes_up_to_(capacity) {}

  /// Once a segment period.
  void observe(const pressure& window, std::uint32_t viewers);

  [[nodiscard]] std::uint32_t capacity() const { return capacity_; }
  [[nodiscard]] std::uint32_t bound() const { return bound_; }
  /// From when all of the last few windows were late, until none of them was.
  [[nodiscard]] bool running_late() const { return running_late_; }
  /// Viewers who need not move may come until it has this many, with which it expects still to be on time.
  [[nodiscard]] std::uint32_t takes_up_to() const { return takes_up_to_; }

 private:
  /// The viewers that one window says the machine can serve.
  struct estimate {
    millis late_ms = 0;
    double on_time = 0;
    double takes = 0;
  };

  [[nodiscard]] double median(double estimate::* figure) const;
  [[nodiscard]] std::uint32_t within_range(double viewers) const;

  std::uint32_t capacity_;
  std::uint32_t bound_;
  std::uint32_t takes_up_to_;
  bool running_late_ = false;
  std::uint32_t last_viewers_ = 0;
  std::deque<estimate> recent_;
};

}  // namespace touchline::placement
