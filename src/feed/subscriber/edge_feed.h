// All that an edge hears from the origins and its site peers: the feed, the cluster map and gossip.
#pragma once

#include <filesystem>
#include <memory>

#include "cluster/gossip.h"
#include "cluster/node_context.h"
#include "feed/follower.h"
#include "feed/relay/outage_monitor.h"

namespace touchline::feed {

/// Keeps the map_view up to date. It starts from the map and catalogues that it last saved, if they can be
/// read, so make it before the parts that read the view.
class edge_feed : public follower, public outage_monitor, public cluster::gossip {
 public:
  /// Without a break. 0 while it is not current.
  [[nodiscard]] virtual millis current_for_ms() const = 0;
  /// Nearby sites that lack the feed are given this, and hear it as a broadcast about keys.
  virtual void tell_stranded_sites(std::function<std::string()> keys_note) = 0;
};

std::unique_ptr<edge_feed> make_edge_feed(const cluster::node_context& node);

}  // namespace touchline::feed
