#include "sessions/client/origin_relay.h"

#include <utility>

#include "sessions/model/quorum.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

void origin_relay::ask(shard_id shard, wire::batch batch, std::function<void(const wire::answer&)> on_answer,
                       const std::function<void()>& on_end) {
  const cluster::shard_entry* entry = shards_.find(shard);
  if (!entry || view_.origins().empty()) {
    on_end();
    return;
  }
  const auto asked = open_.emplace(
      open_.end(), clock_, channel_,
      [on_answer = std::move(on_answer)](node_id, const wire::reply& reply) { on_answer(reply.answered()); });
  asked->expiry.once(lease_ms, [this, asked, on_end] {
    open_.erase(asked);
    on_end();
  });
  wire::request request;
  request.set_id(asked->reply_to.id());
  request.set_shard(shard);
  *request.mutable_entry() = *entry;
  *request.mutable_merge() = std::move(batch);
  request.set_pace(wire::routine);
  // Origins and gateways take turns, since one may be silent too. All edges take the same, to share
  // envelopes.
  const auto turn = static_cast<std::uint32_t>(clock_.wall_ms() / segment_period_ms);
  const auto origins = static_cast<std::uint32_t>(view_.origins().size());
  for (const node_id member : members_of(*entry)) {
    if (member != view_.self() && !channel_.has_heard(member, lease_ms)) {
      channel_.send_by_origin(view_.origins()[turn % origins], member, turn / origins, request);
    }
  }
}

}  // namespace touchline::sessions
