// The nodes that this one talks to directly. The map alone fixes them, so no viewer adds a link.
//
// They are its site, the origins, and the edges with which it shares a shard. Any other edge is reached
// through a gateway in each of the two sites. A site has only a few gateways, so that what its machines send
// at about the same time shares a message. See journal/constant-work.md.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <vector>

#include "cluster/map_view.h"

namespace touchline::cluster {

/// The nodes that a message passes, of which the last is its destination.
using route = absl::InlinedVector<node_id, 4>;

class peer_set {
 public:
  static constexpr std::size_t gateways_per_site = 3;
  /// Shards can give an edge this many peers anyway, so in a network of no more nodes all are peers.
  static constexpr std::size_t small_network = 40;

  /// `alive` says whether a machine of this site has lately been heard of.
  peer_set(map_view& view, std::function<bool(node_id)> alive, std::size_t all_peers_up_to);
  peer_set(const peer_set&) = delete;
  peer_set& operator=(const peer_set&) = delete;

  [[nodiscard]] bool contains(node_id node) const;
  /// All the shard's other replicas are among `fallbacks_of`, as those of its own shards are.
  [[nodiscard]] bool are_fallbacks(const shard_entry& shard) const;
  /// Each `turn` gives other gateways, until all have had theirs.
  [[nodiscard]] route route_to(node_id node, std::uint32_t turn) const;
  /// The same by way of an origin, for an edge that cannot be heard otherwise.
  [[nodiscard]] route route_by_origin(node_id node, node_id origin, std::uint32_t turn) const;

 private:
  void follow_map();
  [[nodiscard]] node_id gateway_of(node_id machine, std::size_t which) const;
  [[nodiscard]] route without_repeats(route hops) const;

  const map_view& view_;
  std::function<bool(node_id)> alive_;
  std::size_t all_peers_up_to_;
  std::vector<node_id> fallbacks_;
  absl::flat_hash_set<node_id> sharing_shards_;
};

/// The other replicas of the shards whose home is this machine, in order of id. Its joiners fail over to
/// them.
std::vector<node_id> fallbacks_of(const map_view& view);

}  // namespace touchline::cluster
