// Moves each shard toward the replicas that the layout wants for it.
//
// A handover takes three terms: the successors are named, then they vote jointly with the old replicas, and
// then they replace them. Until the last, the old ones alone hold everything, so a handover can be abandoned
// at any point. What the planner remembers only decides when to move on; the map holds all that matters.
//
// A new shard is *founding* until its replicas have recovered. Nothing is confirmed in it before then, so a
// replica that never comes is simply replaced.
//
// A founding or a handover may go on without a newcomer, which is then a *learner*: it has no vote until it
// has its copy. So its empty disk is known to hide no write, and is not taken for one that was lost.
// A handover does so only if that leaves as many running copies as there were, so a drain waits.
#pragma once

#include <map>
#include <set>

#include "sessions/model/quorum.h"

namespace touchline::sessions {

class handover_planner {
 public:
  /// A machine has done its part in this term.
  void note_ready(shard_id shard, std::uint32_t term, node_id successor, millis now_ms);
  /// The machine is a learner of these shards, and has flushed its copies.
  void note_learned(node_id learner, std::set<shard_id> shards) { learned_[learner] = std::move(shards); }
  /// As origin_sessions::revise.
  bool revise(cluster::cluster_map& map, millis now_ms);

 private:
  struct progress {
    std::uint32_t term = 0;
    node_set ready;
    millis since_ms = 0;
  };

  bool promote_learners(shard_id shard, cluster::shard_entry& entry);
  bool advance(cluster::cluster_map& map, shard_id shard, millis overdue_since_ms);

  std::map<shard_id, progress> progress_;
  std::map<node_id, std::set<shard_id>> learned_;
};

}  // namespace touchline::sessions
