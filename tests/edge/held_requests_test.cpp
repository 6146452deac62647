// Playlists, manifests and subtitles that wait for their segment.
#include <gtest/gtest.h>

#include "cluster/revocations.h"
#include "edge/routes/stock_players.h"
#include "edge/simulated_cluster.h"
#include "support/recorded_reply.h"

namespace touchline::testing {
namespace {

TEST(held_requests, one_whose_session_is_revoked_meanwhile_is_refused) {
  for (const bool revoked : {false, true}) {
    recorded_reply reply;
    simulated_cluster servers({.sites = 3});
    servers.world.run_for(5000);
    simulated_edge& at = servers.edges[0];
    const session_claims session{.session = {0, 1, 7}, .match = simulated_cluster::match};
    edge::hold_until(at.core.context(), {{}, {reply, 0}, session, at.feed.match(session.match)},
                     servers.published(), std::nullopt, [&reply] { reply.respond({}); });
    ASSERT_EQ(reply.status, 0);
    if (revoked) {
      cluster::cluster_map next = at.view.map();
      next.set_epoch(next.epoch() + 1);
      cluster::add_revoked(next, cluster::revocation_of(session.match, session.session));
      at.view.adopt(std::move(next));
    }
    servers.world.run_for(3000);
    EXPECT_EQ(reply.status, revoked ? 403 : 200);
  }
}

}  // namespace
}  // namespace touchline::testing
