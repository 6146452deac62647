// How many viewers a machine can really serve. The capacity setting is a guess, so it is corrected by what
// the last few windows of time cost, for all matches together, in two steps:
//
//   bound  what it can serve on time. Above it, viewers go elsewhere if anywhere is better, but none is
//          refused: lateness that comes from compositing is relieved by plain segments.
//   limit  what its loop can write and its link can carry. Plain helps with neither, so joins stop here.
//
// Invariant: bound <= limit <= capacity. One or two bad windows, as after a pause, change nothing.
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
      : capacity_(capacity), limit_(capacity), bound_(capacity), takes_up_to_(capacity) {}

  /// Once a segment period. Joins may fill `link_share` of the link.
  void observe(const pressure& window, std::uint32_t viewers, double link_share = 1);

  [[nodiscard]] std::uint32_t capacity() const { return capacity_; }
  [[nodiscard]] std::uint32_t limit() const;
  [[nodiscard]] std::uint32_t bound() const { return std::min(bound_, limit()); }
  /// The viewers that its link has been measured to carry. 0 if it has not been full enough to tell.
  [[nodiscard]] std::uint32_t link_limit() const { return link_limit_; }
  /// What other machines have measured, or 0. Until a figure of its own has settled, this one starts from
  /// theirs and at most doubles its viewers in a window: or a machine that comes back empty would take a
  /// whole crowd.
  void assume_link_limit(std::uint32_t viewers) { assumed_link_limit_ = viewers; }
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
    double written = 0;
    double carried = 0;
  };

  [[nodiscard]] double median(double estimate::* figure) const;
  [[nodiscard]] std::uint32_t within_range(double viewers) const;

  std::uint32_t capacity_;
  std::uint32_t limit_;
  std::uint32_t bound_;
  std::uint32_t takes_up_to_;
  std::uint32_t link_limit_ = 0;
  std::uint32_t assumed_link_limit_ = 0;
  std::uint32_t viewers_shown_to_fit_ = 0;  // on the link, by the last window
  std::size_t windows_measured_ = 0;        // in a row
  bool running_late_ = false;
  std::uint32_t last_viewers_ = 0;
  std::deque<estimate> recent_;
};

}  // namespace touchline::placement
