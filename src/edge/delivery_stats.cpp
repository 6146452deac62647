#include "edge/delivery_stats.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr millis on_time_ms = 300;

prometheus::Counter& sent_counter(const char* overlay) {
  return util::counter("touchline_segments_sent_total", "Segments sent to viewers.", {{"overlay", overlay}});
}

}  // namespace

delivery_stats::delivery_stats(std::function<void(millis)> on_wait)
    : on_wait_(std::move(on_wait)),
      own_(sent_counter("own")),
      plain_(sent_counter("plain")),
      late_(util::counter("touchline_segments_late_total",
                          "Held requests answered over 300 ms after the base came.")),
      wait_(util::latency_histogram("touchline_segment_wait_seconds",
                                    "From the base reaching the site to the answer of a held request.")) {}

void delivery_stats::sent(bool plain, millis wait_ms) {
  (plain ? plain_ : own_).Increment();
  ++sent_;
  sent_plain_ += plain ? 1 : 0;
  if (wait_ms < 0) {
    return;
  }
  running_.late_ms = std::max(running_.late_ms, wait_ms);
  on_wait_(wait_ms);
  wait_.Observe(static_cast<double>(wait_ms) / 1000);
  if (wait_ms > on_time_ms) {
    late_.Increment();
    ++sent_late_;
  }
}

void delivery_stats::roll(std::uint32_t combinations, millis compose_ms) {
  last_ = std::exchange(running_, {});
  last_.combinations = combinations;
  last_.compose_ms = compose_ms;
  last_.plain_share = sent_ == 0 ? 0 : static_cast<double>(sent_plain_) / sent_;
  if (sent_late_ > 0) {
    log::warn("segments ran late", {{"viewers", sent_late_}, {"of", sent_}, {"worst_ms", last_.late_ms}});
  }
  if (sent_plain_ > 0) {
    log::warn("segments were sent plain", {{"viewers", sent_plain_}, {"of", sent_}});
  }
  sent_ = sent_plain_ = sent_late_ = 0;
}

}  // namespace touchline::edge
