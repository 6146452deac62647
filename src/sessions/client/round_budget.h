// Lets rounds leave ahead of their turn, within a budget of messages.
//
// Those that are asked for while the budget is spent wait, and then leave together, so each peer gets one
// envelope for all of them. However many viewers arrive, they cost no more in the long run than keepalives
// do.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "sessions/client/rpc_channel.h"

namespace touchline::sessions {

class round_budget {
 public:
  round_budget(util::scheduler& clock, const rpc_channel& channel, const shard_table& shards)
      : clock_(clock), channel_(channel), shards_(shards), timer_(clock) {}

  /// `send` makes a call to the shard. It never runs before this returns.
  void when_allowed(shard_id shard, std::function<void()> send);

 private:
  void send_all();

  util::scheduler& clock_;
  const rpc_channel& channel_;
  const shard_table& shards_;
  std::set<shard_id> called_;
  std::vector<std::function<void()>> waiting_;
  millis spent_until_ms_ = 0;
  millis not_before_ms_ = 0;
  util::timer timer_;
};

}  // namespace touchline::sessions
