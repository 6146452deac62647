// Who should keep each shard: a pure function of the map's nodes, so all origins agree, a fault moves only
// the shards that it touches, and a machine that returns gets back exactly what it had.
//
// After its home, a shard's keepers lie in different sites among the dozen nearest. They are also its
// viewers' fallbacks, so the first of them are dealt out in turn: a lost site lands evenly on those sites'
// machines.
#pragma once

#include <vector>

#include "ledger/quorum.h"

namespace touchline::ledger {

class layout {
 public:
  /// The map must outlive this, and keep its nodes.
  explicit layout(const cluster::cluster_map& map);

  /// How many shards a machine of the site is home to.
  [[nodiscard]] std::size_t shards_a_machine(site_id site) const;
  /// `ordinal` counts the shards whose homes are in the same site. Empty if too few machines are running to
  /// keep the shard as safely as the network's shape promises.
  [[nodiscard]] node_set keepers_for(node_id home, std::size_t ordinal) const;

 private:
  [[nodiscard]] std::vector<site_id> site_order(site_id home_site, std::size_t ordinal) const;
  void add_machine(node_set& keepers, site_id site, std::size_t start) const;
  [[nodiscard]] bool running(node_id node) const;

  const cluster::cluster_map& map_;
  std::vector<std::vector<node_id>> machines_;  // by site, whatever their state
  std::vector<std::vector<site_id>> near_;      // by site: the others that have machines, nearest first
  std::size_t keeper_count_ = 0;
};

}  // namespace touchline::ledger
