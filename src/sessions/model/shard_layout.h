// Who should keep each shard: a pure function of the map's nodes, so all origins agree, a fault moves only
// the shards that it touches, and a machine that returns gets back exactly what it had.
//
// After its home, a shard's replicas lie in different sites among a dozen nearby. They are also its viewers'
// fallbacks, so the first of them are assigned round-robin: a lost site lands evenly on those sites'
// machines. Four of a machine's shards share their replicas, each putting another first, so their rounds go
// to four peers, not sixteen.
#pragma once

#include <vector>

#include "sessions/model/quorum.h"

namespace touchline::sessions {

class shard_layout {
 public:
  /// Of a new machine. Its viewers have as many first fallbacks, which must keep room for them, but each four
  /// cost it four more peers (journal/eight-fallbacks.md).
  static constexpr std::size_t shards_per_machine = 8;

  /// The map must outlive this, and keep its nodes.
  explicit shard_layout(const cluster::cluster_map& map);

  /// `ordinal` counts the shards whose homes are in the same site. Empty if too few machines are running to
  /// keep the shard as safely as the network's shape promises.
  [[nodiscard]] node_set replicas_for(node_id home, std::size_t ordinal) const;
  /// In that case, a machine that is drained can still pass its copy to another of its own site.
  [[nodiscard]] node_set moved_within_sites(const cluster::shard_entry& entry, std::size_t ordinal) const;
  /// It is being drained, and has nowhere to move its shards until a dead machine returns or is removed.
  [[nodiscard]] bool is_stranded(node_id machine) const;
  /// For a new shard. With too few machines for that, a dead one stands beside the majority that runs, as in
  /// the older shards.
  [[nodiscard]] node_set founders_for(node_id home, std::size_t ordinal) const;
  /// The shard survives all the faults that the running machines let it survive: it has the planned number of
  /// replicas, as far apart as planned, and no more of them are absent or learners than must be. Otherwise it
  /// is *short*.
  [[nodiscard]] bool is_whole(const cluster::shard_entry& entry) const;

 private:
  /// What every shard should have.
  struct shape {
    std::size_t replicas = 0;
    bool one_in_each_site = false;
    std::size_t running = 0;  // of those replicas
    std::size_t running_sites = 0;
  };

  /// A site, and where among its machines the search for a replica starts.
  struct place {
    site_id site = 0;
    std::size_t start = 0;
  };

  static shape shape_of(const cluster::cluster_map& map);
  [[nodiscard]] bool can_plan() const;
  [[nodiscard]] std::size_t stride(site_id site) const;
  [[nodiscard]] std::vector<place> places_for(node_id home, std::size_t ordinal) const;
  void add_machine(node_set& replicas, place where, cluster::node_state state) const;
  [[nodiscard]] const cluster::node_entry& node(node_id id) const { return map_.nodes(static_cast<int>(id)); }

  const cluster::cluster_map& map_;
  std::vector<std::vector<node_id>> machines_;  // by site, whatever their state
  std::vector<std::vector<place>> others_;      // by site: the nearby sites, shuffled, and then the rest
  shape shape_;
};

/// How many shards are not whole.
std::size_t short_shards(const cluster::cluster_map& map);
/// Each shard of that machine has a quorum of active ones.
bool is_spare(const cluster::cluster_map& map, node_id drained);

}  // namespace touchline::sessions
