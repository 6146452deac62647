// The newest entry known for each shard.
// Entries also travel in requests and refusals, so a handover costs a node with an old map one round trip,
// however long the new map takes to arrive.
#pragma once

#include <functional>
#include <map>

#include "cluster/map_view.h"

namespace touchline::sessions {

class shard_table {
 public:
  explicit shard_table(cluster::map_view& view);

  /// Valid until the next change.
  [[nodiscard]] const cluster::shard_entry* find(shard_id shard) const;
  /// Takes the entry if its term is higher.
  void adopt(shard_id shard, const cluster::shard_entry& entry);
  /// Runs for each shard whose entry may have changed.
  void watch(std::function<void(shard_id)> on_change) { on_change_ = std::move(on_change); }

 private:
  void follow_map();

  cluster::map_view& view_;
  std::map<shard_id, cluster::shard_entry> ahead_of_map_;
  std::function<void(shard_id)> on_change_ = [](shard_id) {};
};

}  // namespace touchline::sessions
