#include "edge/delivery/link_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/tunables.h"

namespace touchline::edge {
namespace {

/// A shorter wait spans too few round trips to give a speed.
constexpr double min_waiting_ms = 100;

}  // namespace

double link_fill(const placement::link_use& link, double length_ms) {
  // A very short part's time is mostly its round trip, which no rendition shortens.
  const double allowed_ms = std::max<double>(length_ms, on_time_ms);
  // A link that is sent more than it can carry seems faster than it is, but its last viewers are late.
  const bool late =
      static_cast<double>(link.slow_download_ms) > std::max<double>(allowed_ms, segment_period_ms);
  const millis busy_ms = late ? std::max(link.busy_ms, segment_period_ms) : link.busy_ms;
  // A few viewers never make a queue, however thin the link. But if most can hardly keep up, it matters
  // little whose link is the cause.
  return std::max(link.queued ? static_cast<double>(busy_ms) / segment_period_ms : 0,
                  static_cast<double>(link.download_ms) / allowed_ms);
}

void link_meter::segment_sent(millis duration_ms) {
  sent_ms_ += std::min(duration_ms, segment_period_ms);
}

placement::link_use link_meter::take_window() {
  const http::drain_stats now = link_.drain();
  const http::drain_stats before = std::exchange(before_, now);
  placement::link_use use{.bytes = now.total_bytes - before.total_bytes,
                          .viewers = static_cast<double>(std::exchange(sent_ms_, 0)) / segment_period_ms,
                          .download_ms = now.median_ms,
                          .slow_download_ms = now.p90_ms};
  const std::uint64_t large_bytes = now.large_bodies.bytes - before.large_bodies.bytes;
  waiting_ms_ =
      (waiting_ms_ / 2) + static_cast<double>(now.large_bodies.waiting_ms - before.large_bodies.waiting_ms);
  waited_bytes_ = (waited_bytes_ / 2) + static_cast<double>(now.large_bodies.bytes_that_waited -
                                                            before.large_bodies.bytes_that_waited);
  // A full link is busy for about twice the median, if it takes responses in turn, or for the median itself.
  // Viewers who are slow each in their own time keep it busy for far longer, and do not fill it.
  const millis draining_ms = std::min(now.busy_ms - before.busy_ms, 2 * now.median_ms);
  if (waiting_ms_ >= min_waiting_ms && waited_bytes_ > 0) {
    const double bytes_per_ms = waited_bytes_ / waiting_ms_;
    speed_gauge_.Set(std::round(bytes_per_ms * 8000));
    // Bodies can leave faster than they arrive, while their sockets hold what TCP has yet to send. The time
    // to drain shows that, but also viewers' own links, so it counts only so far.
    const millis leaving_ms = std::lround(static_cast<double>(use.bytes) / bytes_per_ms);
    use.busy_ms = std::clamp(draining_ms, leaving_ms, leaving_ms * 3 / 2);
    use.queued = true;
    return use;
  }
  // Large bodies that did not wait take a few round trips on any link. Only much longer than that suggests
  // one that drops what it cannot carry, without queueing it.
  use.busy_ms = large_bytes > use.bytes / 2 && draining_ms < segment_period_ms / 2 ? 0 : draining_ms;
  return use;
}

}  // namespace touchline::edge
