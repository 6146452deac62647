// One round of anti-entropy over a shard, which also yields its row of the totals.
//
// It fetches from the members and pushes back what each lacks. Once a read quorum has been fetched, this
// replica holds every impression confirmed before the repair round began. Its counts are reported only when a
// majority has flushed all that they count, so every later row counts at least as much, whoever makes it.
// When the members agree, as they do between rounds, it costs one small message each way.
#pragma once

#include <list>

#include "model/types.h"
#include "sessions/replica/repair_fetch.h"

namespace touchline::sessions {

class repair_round {
 public:
  /// `on_bytes` hears of all the records that are fetched or pushed.
  /// `on_done` runs at most once, and must not destroy the repair round.
  repair_round(const replica_context& context, shard_id shard, const cluster::shard_entry& entry,
               bool reporting, std::function<void(std::size_t)> on_bytes,
               std::function<void(const summaries&)> on_done);

 private:
  struct member_state {
    summaries holds;  // at least this much, or it has been sent the rest
    std::uint64_t compared_below = 0;
    std::size_t pushed_bytes = 0;
    std::size_t unflushed_pushes = 0;
    bool flush_assured = false;  // once those pushes are flushed, so is all of `holds`
    bool in_sync = false;        // `holds` covers the target
  };

  void take_page(node_id from, const wire::reply& reply);
  void sync(node_id member);
  bool sync_partition(node_id member, match_id match, const wire::summary& target);
  void push(node_id member, match_id match, std::string records);
  void conclude();
  void succeed();

  replica_context context_;
  shard_id shard_;
  cluster::shard_entry entry_;
  std::function<void(std::size_t)> on_bytes_;
  std::function<void(const summaries&)> on_done_;
  flush_quorum flushes_;
  summaries target_;  // what will be reported
  bool target_fixed_ = false;
  bool succeeded_ = false;
  std::map<node_id, member_state> members_;
  std::list<std::optional<rpc_channel::address>> pushes_;
  repair_fetch fetch_;
};

}  // namespace touchline::sessions
