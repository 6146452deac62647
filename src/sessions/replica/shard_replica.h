// This machine's replica of one shard: its recovery, and its part in handovers.
//
// A replica starts out *recovering*, whether it is new or its machine has restarted: it cannot tell what an
// earlier process confirmed, or whether its disk is whole. It *counts* toward quorums only after fetching
// from a read quorum that counts, or else from everyone, as after a restart of the whole cluster. If too few
// of them still had their disks, it leaves a mark that says so (model/emptied_mark.h).
//
// No replica counts in a founding shard. Each recovers, for which a majority is enough, and tells the planner
// so.
//
// A handover has two stages. In the first, new successors recover, which copies nearly everything while they
// have no vote, and each successor shows by an empty write that it can reach a majority. In the second, the
// joint stage, each successor makes sure that a majority of the replicas has stored the new term, and so
// refuses the old ones, and then fetches once more.
#pragma once

#include <memory>
#include <optional>

#include "sessions/replica/repair_fetch.h"

namespace touchline::sessions {

/// No earlier process of this machine can have confirmed a write of the shard. An unconfirmed map may be old.
inline bool is_known_founding(const cluster::shard_entry& entry, const cluster::map_view& view) {
  return entry.founding() && !view.unconfirmed();
}

class shard_replica {
 public:
  /// It does not start to recover before `not_before_ms`.
  shard_replica(const replica_context& context, shard_id shard, cluster::shard_entry entry,
                millis not_before_ms);

  [[nodiscard]] const cluster::shard_entry& entry() const { return entry_; }
  [[nodiscard]] bool counts() const { return counts_ && !entry_.founding() && !is_learner(); }
  [[nodiscard]] bool is_learner() const { return holds(entry_.learners(), context_.view.self()); }
  /// It counts on the word of others that did. They may once have relied on its disk
  /// (storage/ledger_stamp.h).
  [[nodiscard]] bool is_vouched_for() const { return counts() && vouched_for_; }
  /// It counts, and has flushed what it fetched. A handover's learner keeps no machine out of service, or one
  /// slow copy of a dead machine's shards would keep all the others out.
  [[nodiscard]] bool recovered() const {
    return (counts() && *recovery_flushed_) || (came_by_handover_ && is_learner());
  }
  [[nodiscard]] bool ready_for_promotion() const { return stage_->learned; }
  /// It has done its part in the founding, or in the present stage of a handover.
  [[nodiscard]] bool ready_for_next_stage() const { return stage_->done; }

  void follow(const cluster::shard_entry& newer);
  /// Call it several times a second.
  void tick();

 private:
  /// Shared with callbacks, which may outlive the term.
  struct stage_progress {
    bool fencing = false;
    bool fenced = false;
    bool copied = false;
    bool done = false;
    bool learned = false;
  };

  void keep_fetching(void (shard_replica::*check)());
  void check_recovered();
  [[nodiscard]] bool fetched_every_write() const;
  void flush_recovery();
  [[nodiscard]] bool heard_from_everyone(const node_list& voters) const;
  [[nodiscard]] bool mark_as_emptied();
  bool replace_lost_delivery_marks();
  void advance_stage();
  void fence();
  void check_copied();

  replica_context context_;
  shard_id shard_;
  cluster::shard_entry entry_;
  bool came_by_handover_;
  millis not_before_ms_;
  millis warned_ms_;
  bool counts_ = false;
  bool vouched_for_ = false;
  std::shared_ptr<bool> recovery_flushed_ = std::make_shared<bool>();
  std::shared_ptr<stage_progress> stage_ = std::make_shared<stage_progress>();
  std::optional<repair_fetch> fetch_;
};

}  // namespace touchline::sessions
