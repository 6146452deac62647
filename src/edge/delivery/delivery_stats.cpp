#include "edge/delivery/delivery_stats.h"

#include <algorithm>

#include "model/tunables.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

prometheus::Counter& sent_counter(const char* overlay) {
  return util::counter("touchline_segments_sent_total", "Segments sent to viewers.", {{"overlay", overlay}});
}

}  // namespace

delivery_stats::delivery_stats(util::scheduler& clock, std::function<void(millis)> on_wait)
    : on_wait_(std::move(on_wait)),
      log_timer_(clock, util::priority::upkeep),
      own_(sent_counter("own")),
      plain_(sent_counter("plain")),
      late_(util::counter("touchline_segments_late_total",
                          "Held requests answered over 300 ms after the base came.")),
      wait_(util::latency_histogram("touchline_segment_wait_seconds",
                                    "From the base reaching the site to the answer of a held request.")),
      playback_(clock) {
  log_timer_.every(segment_period_ms, [this] { log_period(); });
}

void delivery_stats::sent(const segment_request& request, bool plain, std::optional<millis> wait_ms) {
  playback_.sent(request, plain, wait_ms);
  (plain ? plain_ : own_).Increment();
  ++running_.sent;
  running_.plain += plain ? 1 : 0;
  if (!wait_ms) {
    return;
  }
  running_.worst_ms = std::max(running_.worst_ms, *wait_ms);
  on_wait_(*wait_ms);
  wait_.Observe(static_cast<double>(*wait_ms) / 1000);
  if (*wait_ms > on_time_ms) {
    late_.Increment();
    ++running_.late;
  }
}

void delivery_stats::log_period() {
  const period last = std::exchange(running_, {});
  if (last.late > 0) {
    log::warn("segments ran late", {{"viewers", last.late}, {"of", last.sent}, {"worst_ms", last.worst_ms}});
  }
  if (last.plain > 0) {
    log::warn("segments were sent plain", {{"viewers", last.plain}, {"of", last.sent}});
  }
}

}  // namespace touchline::edge
