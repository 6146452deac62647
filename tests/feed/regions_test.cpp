#include <gtest/gtest.h>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

/// Origins stand at 0, 75 and 150 on the line, and the sites at 10, 21.7, 33.3, 45, 56.7 and 68.3.
class regions : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  regions() {
    cluster.world.network.jitter_ms = 5;
    cluster.play(final, 3, {});
    cluster.bases_entering.clear();
  }

  simulated_feed cluster{6, 3, GetParam(), 75};
  match_id final = cluster.create("final");
};
INSTANTIATE_TEST_SUITE_P(seeds, regions, ::testing::Range<std::uint64_t>(1, 7));

TEST_P(regions, each_site_takes_each_segment_once_from_the_nearest_origin) {
  EXPECT_EQ(cluster.play(final, 10, cluster.edges).not_current_ms, 0);
  for (const auto& [site, nearest] : std::map<site_id, node_id>{{0, 0}, {1, 0}, {4, 1}, {5, 1}}) {
    EXPECT_EQ(cluster.last_feeder[site], nearest) << site;
    EXPECT_EQ(cluster.bases_entering[site], 10) << site;
  }
}

TEST_P(regions, a_site_changes_to_the_next_nearest_and_back) {
  cluster.world[0].pause();
  const auto seen = cluster.play(final, 4, cluster.edges);
  EXPECT_EQ(seen.not_current_ms, 0);
  EXPECT_LE(seen.slowest_segment_ms, 300);
  EXPECT_EQ(cluster.last_feeder[0], 1U);
  cluster.world[0].resume();
  cluster.play(final, 3, {});
  EXPECT_EQ(cluster.last_feeder[0], 0U);
}

/// As after an election: an origin seals, or hears of a seal, before a read has made it current again.
TEST_P(regions, a_new_segment_is_pushed_by_an_origin_that_is_not_current_yet) {
  cluster.agreed.vouching = false;
  cluster.world.run_for(200);
  EXPECT_LE(cluster.play(final, 1, cluster.edges).slowest_segment_ms, 100);
}

TEST_P(regions, an_origin_knows_how_far_the_others_are) {
  EXPECT_NEAR(cluster.origin(0).origin_round_trip_ms(), 155, 10);
  EXPECT_NEAR(cluster.origin(1).origin_round_trip_ms(), 80, 10);
}

TEST_P(regions, the_farthest_origin_alone_keeps_every_site_current) {
  cluster.kill(0);
  cluster.kill(1);
  EXPECT_EQ(cluster.play(final, 6, cluster.edges).not_current_ms, 0);
}

}  // namespace
}  // namespace touchline::feed
