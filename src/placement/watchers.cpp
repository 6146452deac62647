#include "placement/watchers.h"

#include <algorithm>
#include <utility>

#include "util/bytes.h"

namespace touchline::placement {

bool watchers::watches(node_id edge, node_id machine) const {
  return std::ranges::any_of(neighbours_->shards_of(machine), [&](shard_id id) {
    return std::ranges::count(shard_of(map_, {.shard = id})->replicas(), edge) > 0;
  });
}

std::optional<node_id> watchers::better_for(const session_id& session, node_id machine) {
  if (std::exchange(epoch_, map_.map().epoch()) != map_.map().epoch()) {
    neighbours_.emplace(map_.map());
  }
  const std::vector<shard_id>& own = neighbours_->shards_of(machine);
  if (own.empty() || watches(map_.self(), machine)) {
    return std::nullopt;
  }
  const shard_id lent = own[util::stable_hash(session.random, machine) % own.size()];
  for (const shard_id shard : {session.shard, lent}) {
    for (const node_id edge : player_routes(map_, shard, machine, *neighbours_).of(session.random)) {
      if (edge != machine && map_.node(edge).state() == cluster::active && watches(edge, machine)) {
        return edge;
      }
    }
  }
  return std::nullopt;
}

}  // namespace touchline::placement
