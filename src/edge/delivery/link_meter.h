// How much of the machine's link its viewers use. While bodies wait for the link they leave at its speed,
// which measures it. Otherwise the time that sockets take to drain must do, which viewers' own links add to.
#pragma once

#include "edge/delivery/viewer_link.h"
#include "placement/placement_service.h"
#include "util/metrics.h"

namespace touchline::edge {

/// 1 when the link can only just carry a window's responses, which held `length_ms` of video each.
double link_fill(const placement::link_use& link, double length_ms);

class link_meter {
 public:
  explicit link_meter(const viewer_link& link) : link_(link) {}

  /// A viewer has been sent the last of a segment's video.
  void segment_sent(millis duration_ms);
  /// Since the last call.
  placement::link_use take_window();

 private:
  const viewer_link& link_;
  http::drain_stats before_;
  millis sent_ms_ = 0;
  // Each window counts half as much as the next.
  double waiting_ms_ = 0;
  double waited_bytes_ = 0;
  prometheus::Gauge& speed_gauge_ = util::gauge("touchline_link_bits_per_second",
                                                "The link's speed when responses last had to wait for it.");
};

}  // namespace touchline::edge
