// Counts what viewers were sent, and how late, for the metrics and the log.
#pragma once

#include <cmath>
#include <functional>
#include <optional>

#include "edge/monitoring/playback_monitor.h"
#include "util/metrics.h"
#include "util/scheduler.h"

namespace touchline::edge {

class delivery_stats {
 public:
  /// `on_wait` hears the wait of every request that was held until its segment came.
  delivery_stats(util::scheduler& clock, std::function<void(millis)> on_wait);

  /// There is no wait for a viewer who asked after the segment had come.
  void sent(const segment_request& request, bool plain, std::optional<millis> wait_ms);

  playback_monitor& playback() { return playback_; }
  [[nodiscard]] const playback_monitor& playback() const { return playback_; }

  [[nodiscard]] std::uint64_t segments_sent() const { return std::llround(own_.Value() + plain_.Value()); }
  [[nodiscard]] std::uint64_t plain_sent() const { return std::llround(plain_.Value()); }

 private:
  struct period {
    std::uint32_t sent = 0;
    std::uint32_t plain = 0;
    std::uint32_t late = 0;
    millis worst_ms = 0;
  };

  void log_period();

  std::function<void(millis)> on_wait_;
  period running_;
  util::timer log_timer_;
  prometheus::Counter& own_;
  prometheus::Counter& plain_;
  prometheus::Counter& late_;
  prometheus::Histogram& wait_;
  playback_monitor playback_;
};

}  // namespace touchline::edge
