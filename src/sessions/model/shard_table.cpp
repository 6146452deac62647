#include "sessions/model/shard_table.h"

namespace touchline::sessions {

shard_table::shard_table(cluster::map_view& view) : view_(view) {
  view_.watch([this] { follow_map(); });
}

const cluster::shard_entry* shard_table::find(shard_id shard) const {
  if (const auto ahead = ahead_of_map_.find(shard); ahead != ahead_of_map_.end()) {
    return &ahead->second;
  }
  const auto& shards = view_.map().shards();
  return shard < static_cast<shard_id>(shards.size()) ? &shards[static_cast<int>(shard)] : nullptr;
}

void shard_table::adopt(shard_id shard, const cluster::shard_entry& entry) {
  const cluster::shard_entry* known = find(shard);
  if (!entry.replicas().empty() && (!known || entry.term() > known->term())) {
    ahead_of_map_[shard] = entry;
    on_change_(shard);
  }
}

void shard_table::follow_map() {
  const auto& shards = view_.map().shards();
  const auto count = static_cast<shard_id>(shards.size());
  std::erase_if(ahead_of_map_, [&](const auto& ahead) {
    return ahead.first < count && shards[static_cast<int>(ahead.first)].term() >= ahead.second.term();
  });
  for (shard_id shard = 0; shard < count; ++shard) {
    on_change_(shard);
  }
}

}  // namespace touchline::sessions
