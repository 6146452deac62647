// The room that each edge keeps for the viewers of machines that may be lost: any two sites of five or more,
// one site of three or four, and otherwise one machine.
//
// A lost machine's viewers go to the first working fallback of their shard, so a few edges get all of them.
// Those who can be moved are then sent on to any edge that has some of this room left. A stock player stays.
// So if every edge is filled to its share, two invariants hold after any such loss:
//
// - The edges that remain have room for all viewers.
// - Each has room for its own, and for the stock players whom the shard map sends it.
#pragma once

#include <vector>

#include "cluster/map_view.h"

namespace touchline::placement {

class failover_reserve {
 public:
  explicit failover_reserve(const cluster::map_view& map);

  /// Follows the map. It is cheap unless a shard or a machine's state has changed.
  void update();

  /// How much of that edge's processor and link its own viewers may fill, if that part of the audience
  /// has stock players. Above 0, and at most 1.
  [[nodiscard]] double share(node_id edge, double stock_share) const;
  /// Shares are for edges of one size. This is the part of them that is left if their sizes are those, by
  /// node. It is 1 if any is 0, which is unknown.
  [[nodiscard]] double for_sizes(const std::vector<double>& sizes) const;
  /// A network that has lost sites may need less room for the next loss. This is the part of a share that has
  /// been freed so, and the lost sites' viewers are already in it.
  [[nodiscard]] double freed() const { return freed_; }

 private:
  const cluster::map_view& map_;
  std::size_t layout_hash_ = 0;
  double surviving_ = 1;              // the part of all machines that the worst loss leaves
  std::vector<double> stock_shares_;  // by node, if all viewers have stock players
  double freed_ = 0;
};

}  // namespace touchline::placement
