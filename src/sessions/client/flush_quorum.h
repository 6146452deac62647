// Decides when the replicas' flushes confirm a write.
//
// A replica can flush, lose its disk, and recover from others that the write has yet to reach. So a majority
// of flushes is not enough: they must all have been there at one time. Within the flush window they were,
// since a restarted replica waits longer than that to recover. Later ones are checked by a *roll call*, in
// which each replica shows, by its incarnation, that it has not restarted since.
#pragma once

#include <map>
#include <optional>

#include "sessions/client/rpc_channel.h"
#include "sessions/model/quorum.h"

namespace touchline::sessions {

class flush_quorum {
 public:
  /// Make it as the requests are sent. `on_roll_call` runs if that confirms the write, perhaps more than
  /// once.
  flush_quorum(const util::scheduler& clock, rpc_channel& channel, shard_id shard, cluster::shard_entry entry,
               wire::pace pace, std::function<void()> on_roll_call);

  /// Call it for each reply that says what a replica holds or has flushed.
  void heard(node_id from, const wire::reply& reply);
  /// True if these flushes confirm the write now. If they come too late for that, the one roll call begins.
  [[nodiscard]] bool confirmed_by(const node_set& flushed);

 private:
  void call_roll(const node_set& flushed);

  const util::scheduler& clock_;
  rpc_channel& channel_;
  shard_id shard_;
  cluster::shard_entry entry_;
  wire::pace pace_;
  std::function<void()> on_roll_call_;
  millis started_ms_;
  std::map<node_id, std::uint64_t> incarnations_;  // as first heard
  std::optional<rpc_channel::address> roll_call_;
  node_set present_;
};

}  // namespace touchline::sessions
