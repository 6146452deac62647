// Asks replicas that this machine cannot hear, by way of an origin, which hears only from sites' gateways.
// An edge that is cut off from the others may still have the video. This is how it learns that a session has
// ended, which any one replica can say for certain. The answers renew no lease, as receipts could not follow.
#pragma once

#include <functional>
#include <list>

#include "cluster/map_view.h"
#include "sessions/client/rpc_channel.h"

namespace touchline::sessions {

class origin_relay {
 public:
  origin_relay(util::scheduler& clock, rpc_channel& channel, const shard_table& shards,
               const cluster::map_view& view)
      : clock_(clock), channel_(channel), shards_(shards), view_(view) {}

  /// Sends the batch once, to those of the shard's members that have been silent for the length of a lease.
  void ask(shard_id shard, wire::batch batch, std::function<void(const wire::answer&)> on_answer,
           const std::function<void()>& on_end);

 private:
  struct question {
    question(util::scheduler& clock, rpc_channel& channel, rpc_channel::reply_handler handler)
        : reply_to(channel, std::move(handler)), expiry(clock) {}

    rpc_channel::address reply_to;
    util::timer expiry;
  };

  util::scheduler& clock_;
  rpc_channel& channel_;
  const shard_table& shards_;
  const cluster::map_view& view_;
  std::list<question> open_;
};

}  // namespace touchline::sessions
