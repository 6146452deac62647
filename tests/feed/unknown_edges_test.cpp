// An origin that has not read the map knows only the edges of its settings.
#include <gtest/gtest.h>

#include "feed/origin/feed_publisher.h"
#include "feed/packets.h"
#include "support/agreed_feed.h"
#include "support/fake_world.h"

namespace touchline::feed {
namespace {

TEST(unknown_edges, are_heard_as_witnesses_and_in_nothing_else) {
  constexpr node_id stranger = 1;
  testing::fake_world world(1);
  cluster::cluster_map roster;
  roster.add_nodes()->set_role(cluster::origin);
  cluster::map_view view(0, roster);
  cluster::cluster_clock time(world[0]);
  agreed_feed source;
  feed_publisher origin(world[0], world[0], view, time, source);
  std::string heard;
  wire::packet packet;
  for (const cluster::topic about : {cluster::topic::sessions, cluster::topic::witness}) {
    origin.on_report(about, [&](node_id /*from*/, std::string_view bytes) { heard += bytes; });
    wire::note& report = *packet.mutable_up()->add_reports();
    report.set_from(stranger);
    report.set_topic(static_cast<std::uint32_t>(about));
    report.set_body(about == cluster::topic::witness ? "testimony" : "totals");
  }
  send(world[stranger], node_id{0}, packet);
  world.run_for(500);
  EXPECT_EQ(heard, "testimony");
  EXPECT_TRUE(origin.hears_unknown_edge());
}

}  // namespace
}  // namespace touchline::feed
