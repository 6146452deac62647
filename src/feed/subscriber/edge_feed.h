// All that an edge hears from the origins and its site peers: the feed, the cluster map and gossip.
#pragma once

#include <filesystem>
#include <limits>
#include <memory>
#include <set>

#include "cluster/gossip.h"
#include "cluster/node_context.h"
#include "feed/follower.h"
#include "feed/relay/outage_monitor.h"

namespace touchline::feed {

/// What current(), cut_off() and confirmed_ms() go by, on the monotonic clock.
struct feed_times {
  millis current_until_ms = std::numeric_limits<millis>::min();
  millis in_touch_until_ms = std::numeric_limits<millis>::min();
  std::optional<millis> confirmed_ms;

  bool operator==(const feed_times&) const = default;
};

/// Keeps the map_view up to date. It starts from the map and catalogues that it last saved, if they can be
/// read, so make it before the parts that read the view.
class edge_feed : public follower, public outage_monitor, public cluster::gossip {
 public:
  /// Nearby sites that lack the feed are given this, and hear it as a broadcast about keys.
  virtual void tell_stranded_sites(std::function<std::string()> keys_note) = 0;
  /// While that is true, this machine keeps its relays (cluster/panic.h).
  virtual void follow_panic(std::function<bool()> panicking) = 0;
  /// A machine that is slow (cluster/slow_machines.h) is a relay only if no other can be.
  virtual void follow_verdicts(std::function<bool(node_id)> is_slow) = 0;

  // For the one who copies the feed to other loops.

  [[nodiscard]] virtual feed_times times() const = 0;
  /// The matches that may have changed in any way since the last call, even one that watch() does not report.
  virtual std::set<match_id> take_touched() = 0;
  /// Runs after each packet has been dealt with.
  virtual void watch_input(std::function<void()> on_input) = 0;
};

std::unique_ptr<edge_feed> make_edge_feed(const cluster::node_context& node);

}  // namespace touchline::feed
