#include "edge/simulated_crowd.h"
#include "support/recorded_reply.h"

namespace touchline::testing {
namespace {

TEST(long_segments, a_stock_player_from_another_edge_keeps_its_place_between_them) {
  struct : recorded_reply {
    millis arrived_ms() override { return asked_ms; }
    millis asked_ms = 0;
  } reply;
  simulated_crowd crowd{{.seed = 1}};
  simulated_edge& edge = crowd.servers.edges[1];
  edge.feed.segment_ms = 6000;
  crowd.join(20, 2000);
  crowd.run_s(9);
  const session_claims session{.session = {0, 1, 7}, .match = simulated_cluster::match};
  edge.host.after(0, [&] {
    reply.asked_ms = edge.host.now_ms();
    edge.core.segments().get({{}, {reply, 0}, session, edge.feed.match(session.match)},
                             crowd.servers.published() - 1);
  });
  crowd.run_s(6);
  ASSERT_EQ(reply.status, 200);
  edge::viewer_table& viewers = edge.core.context().viewers;
  EXPECT_NE(viewers.find(session.session), nullptr);
  EXPECT_EQ(viewers.watching(), viewers.count());
}

}  // namespace
}  // namespace touchline::testing
