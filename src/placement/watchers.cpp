#include "placement/watchers.h"

#include <algorithm>
#include <utility>

#include "util/bytes.h"

namespace touchline::placement {

void watchers::follow_map() {
  if (std::exchange(epoch_, map_.map().epoch()) == map_.map().epoch()) {
    return;
  }
  neighbours_.emplace(map_.map());
  shards_by_home_.assign(map_.map().nodes_size(), {});
  for (int id = 0; id < map_.map().shards_size(); ++id) {
    shards_by_home_.at(map_.map().shards(id).home()).push_back(id);
  }
}

bool watchers::watches(node_id edge, node_id machine) const {
  return std::ranges::any_of(shards_by_home_[machine], [&](shard_id id) {
    return std::ranges::count(shard_of(map_, {.shard = id})->replicas(), edge) > 0;
  });
}

std::optional<node_id> watchers::better_for(const session_id& session, node_id machine) {
  follow_map();
  const std::vector<shard_id>& own = shards_by_home_.at(machine);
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
