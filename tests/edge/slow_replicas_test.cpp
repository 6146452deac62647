// The real player and session client, with replicas that are slow or out of reach.
#include <gtest/gtest-spi.h>

#include "edge/simulated_crowd.h"

namespace touchline::testing {
namespace {

constexpr std::uint32_t audience = 60;

struct slow_replicas : ::testing::TestWithParam<std::uint64_t> {
  slow_replicas() {
    crowd.join(audience, 2000);
    crowd.run_s(12);
    world.run_for(world.between(0, segment_period_ms));
  }

  void answer_in(millis round_trip_ms) { world.network.delay_ms = round_trip_ms / 2; }

  simulated_crowd crowd{{.sites = 5, .seed = GetParam()}};
  fake_world& world = crowd.servers.world;
};
INSTANTIATE_TEST_SUITE_P(seeds, slow_replicas, ::testing::Range<std::uint64_t>(1, 9));

TEST_P(slow_replicas, do_not_cost_a_viewer_who_fails_over_its_preferences) {
  answer_in(500);
  crowd.servers.silence(0);
  const auto seen = crowd.run_s(12);
  EXPECT_EQ(seen.without_preferences, 0);
  EXPECT_GE(seen.segments, 5 * audience) << seen;
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
}

TEST_P(slow_replicas, known_issue_that_take_over_a_second_make_video_late_but_keep_the_preferences) {
  answer_in(1400);
  crowd.servers.silence(0);
  const auto seen = crowd.run_s(20);
  EXPECT_EQ(seen.without_preferences, 0);
  EXPECT_GE(seen.segments, 8 * audience) << seen;
  EXPECT_LT(seen.longest_ms, 2 * segment_period_ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.late, 0), "seen.late");
}

TEST_P(slow_replicas, that_never_answer_cost_the_preferences_and_not_the_video) {
  for (node_id id = 0; id < crowd.servers.edges.size(); ++id) {
    for (node_id other = 0; other < id; ++other) {
      world.cut({id}, {other});
    }
  }
  crowd.run_s(10);
  const auto seen = crowd.run_s(10);
  EXPECT_EQ(seen.without_preferences, seen.segments);
  EXPECT_GE(seen.segments + seen.on_the_way, 5 * audience) << seen;
  EXPECT_EQ(seen.behind, 0) << seen;
  EXPECT_LT(seen.longest_ms, 2 * segment_period_ms);

  world.heal();
  crowd.run_s(4);
  EXPECT_EQ(crowd.run_s(4).plain, 0);
}

}  // namespace
}  // namespace touchline::testing
