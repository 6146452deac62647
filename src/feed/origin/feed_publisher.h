// An origin's end of the feed: heartbeats, segments and the map go out, and the sites' reports come in.
#pragma once

#include <memory>
#include <optional>

#include "cluster/gossip.h"
#include "cluster/node_context.h"
#include "feed/origin/source.h"

namespace touchline::feed {

/// Ships whatever map the node's map_view holds. It vouches for nothing while that has epoch 0, or
/// before it knows cluster time, which it keeps for the node.
class feed_publisher : public cluster::broadcaster {
 public:
  feed_publisher(const cluster::node_context& node, source& feed);
  feed_publisher(util::scheduler& clock, rpc::transport& peers, cluster::map_view& view,
                 cluster::cluster_clock& time, source& feed);
  ~feed_publisher() override;

  void on_report(cluster::topic about, cluster::gossip_handler handler) override;
  void announce(cluster::topic about, std::string bytes) override;
  /// Reaches the other origins' on_report() handlers.
  void report_to_origins(cluster::topic about, std::string bytes);

  /// When this edge was last heard of, by the monotonic clock. Nothing if it has not been since the start.
  [[nodiscard]] std::optional<millis> last_heard_ms(node_id edge) const;
  /// An edge that the map lacks has just called.
  [[nodiscard]] bool hears_unknown_edge() const;
  /// What is wrong with this origin's clock, and the mend. Empty if nothing is.
  [[nodiscard]] std::string clock_problem() const;
  /// As measured, to the farthest other origin.
  [[nodiscard]] millis origin_round_trip_ms() const;

 private:
  class state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::feed
