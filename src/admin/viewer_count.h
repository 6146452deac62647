// Counts each viewer at one machine, although two may have a place for it (edge/delivery/viewer_census.h).
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "admin/status.pb.h"
#include "util/types.h"

namespace touchline::admin {

/// One for each machine, and null if it has not reported lately.
using machine_reports = std::span<const status_report* const>;

/// A machine that has fallen silent, or that too many have left, cannot name those who have moved. Newcomers
/// are then counted at once, as far as they bring the total back to what it was.
class viewer_counter {
 public:
  /// About once a second.
  void remember(machine_reports reports, millis now_ms);
  /// One count for each report.
  [[nodiscard]] std::vector<std::uint32_t> count(machine_reports reports) const;

 private:
  struct reading {
    millis at_ms = 0;
    std::uint32_t viewers = 0;
    std::ptrdiff_t machines = 0;
  };

  std::deque<reading> recent_;
};

}  // namespace touchline::admin
