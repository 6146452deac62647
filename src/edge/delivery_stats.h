// Counts what viewers were sent and how late, for placement, the metrics and the log.
#pragma once

#include <cmath>
#include <cstdint>
#include <functional>

#include "placement/placement_service.h"
#include "util/metrics.h"

namespace touchline::edge {

class delivery_stats {
 public:
  /// `on_wait` hears the wait of every request that was held until its segment came.
  explicit delivery_stats(std::function<void(millis)> on_wait);

  /// `wait_ms` is negative for a viewer who asked after the segment had come.
  void sent(bool plain, millis wait_ms);
  void spent_writing(millis write_ms) { running_.write_ms += write_ms; }
  /// Closes the period that began at the last call.
  void roll(std::uint32_t combinations, millis compose_ms);

  [[nodiscard]] const placement::pressure& last() const { return last_; }
  [[nodiscard]] std::uint64_t segments_sent() const { return std::llround(own_.Value() + plain_.Value()); }
  [[nodiscard]] std::uint64_t plain_sent() const { return std::llround(plain_.Value()); }

 private:
  std::function<void(millis)> on_wait_;
  placement::pressure last_;
  placement::pressure running_;
  std::uint32_t sent_ = 0;
  std::uint32_t sent_plain_ = 0;
  std::uint32_t sent_late_ = 0;
  prometheus::Counter& own_;
  prometheus::Counter& plain_;
  prometheus::Counter& late_;
  prometheus::Histogram& wait_;
};

}  // namespace touchline::edge
