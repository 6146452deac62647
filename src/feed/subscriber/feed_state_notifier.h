// Tells watchers, the log and the metrics when an edge gains or loses the live feed, or is cut off.
#pragma once

#include <functional>
#include <vector>

#include "feed/relay/heartbeats.h"
#include "util/metrics.h"

namespace touchline::feed {

class feed_state_notifier {
 public:
  feed_state_notifier(util::scheduler& clock, const heartbeats& beats) : clock_(clock), beats_(beats) {}

  void watch(std::function<void()> on_change) { watchers_.push_back(std::move(on_change)); }
  /// Looks again once the input that is waiting has been read. Call it after each packet.
  void review_soon();

 private:
  enum class feed_state : std::uint8_t { current, missing_everywhere, cut_off };

  void review();
  void report(feed_state before);

  util::scheduler& clock_;
  const heartbeats& beats_;
  std::vector<std::function<void()>> watchers_;
  feed_state state_ = feed_state::cut_off;
  util::timer review_{clock_};
  util::timer expiry_{clock_};

  prometheus::Gauge& current_ = util::gauge("touchline_feed_current", "1 while this node has the live feed.");
  prometheus::Gauge& cut_off_ =
      util::gauge("touchline_feed_cut_off", "1 while this node has lost the feed and others may have it.");
  prometheus::Counter& losses_ =
      util::counter("touchline_feed_lost_total", "Times that this node stopped being current.");
};

}  // namespace touchline::feed
