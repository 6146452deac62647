// Which edges can watch a machine for a viewer's standby: those that get its keepalives, which are the other
// replicas of its own shards. A viewer who has left its first edge must be told of one.
#pragma once

#include <optional>

#include "placement/failover_policy.h"

namespace touchline::placement {

class watchers {
 public:
  explicit watchers(const cluster::map_view& map) : map_(map) {}

  /// Nothing if this edge can watch that machine, or no other can. One of the session's replicas is
  /// preferred, since the viewer may be served there next.
  [[nodiscard]] std::optional<node_id> better_for(const session_id& session, node_id machine);

 private:
  [[nodiscard]] bool watches(node_id edge, node_id machine) const;

  const cluster::map_view& map_;
  std::optional<std::uint64_t> epoch_;  // of the map that the rest follows
  std::optional<site_neighbours> neighbours_;
};

}  // namespace touchline::placement
