// Moves each shard toward the replicas that the layout wants for it.
//
// A handover takes three terms: the successors are named, then they vote jointly with the old replicas, and
// then they replace them. Until the last, the old ones alone hold everything, so a handover can be abandoned
// at any point. What the planner remembers only decides when to move on; the map holds all that matters.
//
// A new shard is *founding* until its replicas have recovered. Nothing is confirmed in it before then, so a
// replica that never comes is simply replaced.
#pragma once

#include <map>

#include "sessions/model/quorum.h"

namespace touchline::sessions {

class handover_planner {
 public:
  /// A machine has done its part in this term.
  void note_ready(shard_id shard, std::uint32_t term, node_id successor, millis now_ms);
  /// As origin_sessions::revise.
  bool revise(cluster::cluster_map& map, millis now_ms);

 private:
  struct progress {
    std::uint32_t term = 0;
    node_set ready;
    millis since_ms = 0;
  };

  bool advance(cluster::cluster_map& map, shard_id shard, millis overdue_since_ms);

  std::map<shard_id, progress> progress_;
};

}  // namespace touchline::sessions
