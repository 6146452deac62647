#include "edge/access.h"

#include <fmt/format.h>

#include "cluster/revocations.h"

namespace touchline::edge {
namespace {

bool long_unconfirmed(const edge_context& edge) {
  return edge.feed.confirmed_ms() < edge.clock.now_ms() - sessions::lease_ms;
}

}  // namespace

bool may_have_missed_rule(const edge_context& edge) {
  return (edge.outage.cut_off() && long_unconfirmed(edge)) || may_have_missed_revocation(edge);
}

bool may_have_missed_revocation(const edge_context& edge) {
  return edge.view.newest_epoch() > edge.view.map().epoch() && long_unconfirmed(edge);
}

bool is_revoked(const edge_context& edge, const session_claims& session) {
  return cluster::is_revoked(edge.view, session.member) ||
         cluster::is_revoked(edge.view, cluster::revocation_of(session.match, session.session));
}

bool admit_draw(const edge_context& edge, viewer_slot& viewer, const model::seal& sealed, track_id track,
                int part, const http::response_handle& reply) {
  if (edge.screens.admits(viewer, sealed, track, part)) {
    return true;
  }
  reply.problem(429,
                "This session is being played on several screens, and is for one. Join again on each screen.",
                "Retry-After: 2\r\n");
  return false;
}

void refuse_blacked_out(const http::response_handle& reply, country_code country) {
  reply.problem_with(
      403,
      country.known()
          ? fmt::format("This match may not be shown in your country ({}).", country.text())
          : "This match may be shown only in some countries, and the service cannot tell which you are in.",
      {{"blackout", true}, {"country", country.known() ? util::json(country.text()) : util::json()}});
}

}  // namespace touchline::edge
