// Which match ids the edges have used. A shard's statement follows a read quorum, so once every shard has
// made one, no id under which anything was confirmed can be missing, whatever etcd has forgotten.
#pragma once

#include <optional>
#include <set>

#include "model/types.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

class match_census {
 public:
  void take(const wire::report& report);
  /// Nothing until every founded shard has made a statement. Later shards are not waited for.
  std::optional<match_id> highest(const cluster::cluster_map& map);

 private:
  std::set<shard_id> heard_;
  bool complete_ = false;
  match_id highest_ = 0;
};

}  // namespace touchline::sessions
