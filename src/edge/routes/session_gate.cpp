#include "edge/routes/session_gate.h"

#include "edge/routes/join_handler.h"
#include "edge/routes/kept_request.h"

namespace touchline::edge {

session_gate::session_gate(const edge_context& edge) : edge_(edge), sweep_(edge.clock) {
  sweep_.every(sessions::lease_ms, [this] {
    absl::erase_if(verdicts_, [now_ms = edge_.clock.now_ms()](const auto& each) {
      return each.second.until_ms <= now_ms;
    });
  });
}

void session_gate::pass(const session_request& request, const handler& next) {
  const std::optional<bool> ended = has_ended(request.session.session);
  if (ended == true) {
    refuse_ended(request.reply);
  } else if (ended == false) {
    next(request);
  } else if (edge_.outage.cut_off()) {  // so, most likely, are its replicas, and the viewer must not wait
    refuse_not_current(request.reply);
  } else {
    ask_replicas(request, next);
  }
}

std::optional<bool> session_gate::has_ended(const session_id& session) const {
  const millis now_ms = edge_.clock.now_ms();
  if (const viewer_slot* viewer = edge_.viewers.find(session)) {
    if (edge_.sessions.ended(viewer->lease) || edge_.sessions.leased(viewer->lease, now_ms)) {
      return edge_.sessions.ended(viewer->lease);
    }
  }
  const auto found = verdicts_.find(session);
  return found != verdicts_.end() && now_ms < found->second.until_ms ? std::optional(found->second.ended)
                                                                     : std::nullopt;
}

void session_gate::ask_replicas(const session_request& request, const handler& next) {
  const sessions::lease_id lease = edge_.sessions.attach(request.session, false);
  edge_.sessions.refresh(lease, [this, lease, next, until_ms = edge_.clock.now_ms() + sessions::lease_ms,
                                 kept = std::make_shared<kept_request>(request)](bool /*renewed*/) {
    const session_request again = kept->get();
    const bool ended = edge_.sessions.ended(lease);
    edge_.sessions.detach(lease);
    verdicts_[again.session.session] = {until_ms, ended};
    if (ended) {
      refuse_ended(again.reply);
    } else if (again.reply.open()) {
      next(again);
    }
  });
}

}  // namespace touchline::edge
