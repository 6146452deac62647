// One request to one peer of the mesh, and whether it may be sent again.
//
// A connection delivers what it is given, or breaks. So silence is no reason to repeat a request that the
// peer always answers: only a loss on the link is. Nothing is repeated while an earlier copy may still be
// queued here, and every repeat needs room in the peer's budget (retry.h).
#pragma once

#include "rpc/retry.h"
#include "rpc/transport.h"

namespace touchline::rpc {

class peer_call {
 public:
  /// Make it as the first copy is sent.
  peer_call(transport& network, node_id peer, channel on)
      : network_(network),
        peer_(peer),
        on_(on),
        losses_(network.losses(peer)),
        state_(network.retry_budget_of(peer)) {}

  /// True if the caller should send it again now, since it or its reply may have been lost.
  [[nodiscard]] bool retry_if_lost() { return network_.losses(peer_) != losses_ && retry_unanswered(); }

  /// The same for a request that is overdue, at a peer that says nothing while it cannot help.
  [[nodiscard]] bool retry_unanswered() {
    if (network_.backlogged(peer_, on_)) {
      return false;
    }
    state_.attempt_failed();
    const bool allowed = state_.try_retry();
    losses_ = allowed ? network_.losses(peer_) : losses_;
    return allowed;
  }

 private:
  transport& network_;
  node_id peer_;
  channel on_;
  std::uint64_t losses_;  // when the newest copy was sent
  retry_state state_;
};

}  // namespace touchline::rpc
