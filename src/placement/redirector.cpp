#include "placement/redirector.h"

#include "util/log.h"

namespace touchline::placement {

std::optional<node_id> redirector::for_unplaced(const session_id& session, site_left left, bool overfull,
                                                std::uint64_t resource) {
  const cluster::node_state state = map_.node(map_.self()).state();
  std::optional<node_id> to;
  const bool leaving = state == cluster::draining || state == cluster::removed;
  if (leaving) {
    to = failover_.successor(session, left.site);
  } else if (overfull) {
    to = left.guessed ? room_for_stock_player(session, left.site, resource) : any_room(session, left.site);
  }
  // A stock player brings every request back here, and only the same one coming back is a loop.
  const bool is_counted = left.guessed && !leaving;  // by `room_for_stock_player`
  if (to && (is_counted || failover_.may_redirect(session, leaving ? resource : 0))) {
    log::info("redirecting a displaced viewer", {{"to", map_.node(*to).name()}});
    return to;
  }
  return std::nullopt;
}

std::optional<node_id> redirector::relief(const session_id& session) {
  const auto to = failover_.overflow(session, std::nullopt, need::on_time);
  const site_id site = to ? map_.node(*to).site() : 0;
  if (!to || (site != map_.own_site() && !loads_.site_reports(site)) || !failover_.may_redirect(session)) {
    return std::nullopt;
  }
  loads_.expect_one(*to);  // no place is reserved, so only this stops a whole burst from following
  return to;
}

std::optional<node_id> redirector::any_room(const session_id& session, std::optional<site_id> avoids) const {
  const auto to = failover_.overflow(session, avoids, need::slot);
  return to ? to : failover_.overflow(session, avoids, need::reserve);
}

/// It is redirected for each segment. Only the first time needs room, and takes it. One that comes back for
/// the same resource did not get it there, and is sent somewhere else once.
std::optional<node_id> redirector::room_for_stock_player(const session_id& session,
                                                         std::optional<site_id> may_have_left,
                                                         std::uint64_t resource) {
  const int tries = failover_.times_sent(session, resource);
  if (tries > 1) {
    return std::nullopt;
  }
  std::optional<node_id> to = failover_.last_sent_to(session);
  if (!to || tries > 0) {
    const bool knows_where_it_failed = to.has_value();
    to = any_room(session, to ? map_.node(*to).site() : may_have_left);
    to = to || knows_where_it_failed ? to : any_room(session, std::nullopt);
    if (!to) {
      return std::nullopt;
    }
    loads_.expect_one(*to);
  }
  failover_.note_sent(session, resource, *to);
  return to;
}

}  // namespace touchline::placement
