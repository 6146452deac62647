// Where a viewer goes when there is no time to search: its fallbacks, and the redirects of a machine that
// cannot keep it. These follow the session's replicas, which hold its state already.
//
// Invariant: no viewer is redirected round in a circle for long. Machines' maps can disagree, so each one
// remembers whom it has lately redirected, and serves a viewer who keeps coming back.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "cluster/peer_liveness.h"
#include "model/types.h"
#include "placement/load_hints.h"
#include "placement/placement_service.h"

namespace touchline::placement {

/// Null if this map is too old to have the session's shard.
const cluster::shard_entry* shard_of(const cluster::map_view& map, const session_id& session);

/// The machine, then the session's other replicas: those in other sites first, and those out of service last.
std::vector<node_id> route_of(const cluster::map_view& map, const session_id& session, node_id machine);

/// Remembers each site's nearest, and each machine's shards, for as long as that map stays as it is.
class site_neighbours {
 public:
  explicit site_neighbours(const cluster::cluster_map& map) : map_(map) {}

  /// They are two different sites, of which one is the nearest to the other.
  [[nodiscard]] bool are_neighbours(site_id one, site_id other) const {
    return nearest_to(one) == other || nearest_to(other) == one;
  }
  /// Those whose home it is.
  [[nodiscard]] const std::vector<shard_id>& shards_of(node_id machine) const;

 private:
  [[nodiscard]] site_id nearest_to(site_id site) const;

  const cluster::cluster_map& map_;
  mutable absl::flat_hash_map<site_id, site_id> nearest_;
  mutable std::vector<std::vector<shard_id>> shards_by_home_;
};

/// The URLs of a shard's joins at one machine. Where two sites may be lost at once, the likeliest two are
/// neighbours, so the machine's come after its other fallbacks. A shard whose first replica is put back like
/// that shares its sessions among all the machine's other fallbacks, so that each gets as many. The shard map
/// spreads only first fallbacks evenly, so the sessions take turns at the rest.
class player_routes {
 public:
  player_routes(const cluster::map_view& map, shard_id shard, node_id machine,
                const site_neighbours& neighbours);

  /// How many differ. Each is as likely as the others.
  [[nodiscard]] std::uint64_t count() const { return turns() * std::max<std::uint64_t>(firsts_.size(), 1); }
  /// For the session with that random part.
  [[nodiscard]] std::vector<node_id> of(std::uint64_t random) const;

 private:
  [[nodiscard]] std::uint64_t turns() const {
    return std::max<std::uint64_t>(turning_to_ - turning_from_, 1);
  }

  const cluster::map_view& map_;
  std::vector<node_id> route_;
  std::vector<node_id> firsts_;  // of which one goes in front, if there are any
  std::ptrdiff_t turning_from_ = 0;
  std::ptrdiff_t turning_to_ = 0;
};

class failover_policy {
 public:
  failover_policy(util::scheduler& clock, cluster::peer_liveness& health, const cluster::map_view& map,
                  const load_hints& loads);

  /// For a viewer of a machine that is out of service: a working machine, the same one while it answers.
  /// The site that the viewer has left comes last, since only the viewer may be cut off from it.
  [[nodiscard]] std::optional<node_id> successor(const session_id& session,
                                                 std::optional<site_id> avoids) const;
  /// For a viewer whom this machine has no room for: somewhere that has room of that kind.
  [[nodiscard]] std::optional<node_id> overflow(const session_id& session, std::optional<site_id> avoids,
                                                need wanted) const;
  /// For a viewer whom this machine cannot serve rightly: the next replica of which it has no `doubts`.
  std::optional<node_id> next_replica(const session_id& session, const std::function<bool(node_id)>& doubts);

  /// Another machine that is in service and not known to be down.
  [[nodiscard]] bool works(node_id machine) const;

  /// Counts a redirect of a viewer who has no place here. False if it has been coming straight back for that
  /// resource, or with 0 for any.
  bool may_redirect(const session_id& session, std::uint64_t resource = 0);
  /// A stock player has been redirected for want of room.
  void note_sent(const session_id& session, std::uint64_t resource, node_id to);
  /// As noted lately.
  [[nodiscard]] int times_sent(const session_id& session, std::uint64_t resource) const;
  /// As noted lately, if that machine still answers.
  [[nodiscard]] std::optional<node_id> last_sent_to(const session_id& session) const;

 private:
  struct redirects {
    int count = 0;
    millis forget_ms = 0;
  };

  struct destination {
    node_id machine = 0;
    millis forget_ms = 0;
  };

  bool count_redirect(const session_id& session, std::uint64_t resource, int limit, millis span_ms);

  util::scheduler& clock_;
  cluster::peer_liveness& health_;
  const cluster::map_view& map_;
  const load_hints& loads_;
  absl::flat_hash_map<std::pair<session_id, std::uint64_t>, redirects> recent_;
  absl::flat_hash_map<session_id, destination> sent_;
  util::timer forgetter_;
};

}  // namespace touchline::placement
