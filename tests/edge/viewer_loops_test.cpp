// Crowds of the real player on edges of several viewer loops.
#include "edge/simulated_crowd.h"
#include "support/seeds.h"

namespace touchline::testing {
namespace {

/// Slow, so that a few hundred viewers fill a loop.
edge_costs slow_cores() {
  edge_costs costs = https_costs;
  costs.render_ms = 0.01;
  costs.slowdown = 60;
  return costs;
}

std::uint64_t admitted_with(std::uint32_t loops) {
  simulated_crowd crowd({.sites = 3, .real_feed = true, .own_links = true, .loops = loops});
  crowd.servers.set_costs(slow_cores());
  crowd.join(1500 * loops, 20'000);
  crowd.run_s(24);
  const simulated_crowd::counts seen = crowd.run_s(6);
  EXPECT_EQ(seen.late + seen.behind, 0) << loops << " loops: " << seen;
  EXPECT_GT(seen.joins_failed, 0) << loops << " loops were not full";
  return crowd.admitted;
}

TEST(viewer_loops, three_admit_nearly_three_times_as_many_as_one_and_keep_them_on_time) {
  const auto by_one = static_cast<double>(admitted_with(1));
  EXPECT_GT(by_one, 100);
  EXPECT_GE(admitted_with(3), 0.85 * 3 * by_one);
}

TEST(viewer_loops, together_admit_no_more_than_the_link_carries) {
  std::map<std::uint32_t, double> admitted;
  for (const std::uint32_t loops : {1, 3}) {
    simulated_crowd crowd(
        {.sites = 3, .segment_bytes = 50'000, .real_feed = true, .own_links = true, .loops = loops});
    edge_costs costs = https_costs;
    costs.link_mbit_s = costs.stated_mbit_s = 40;
    crowd.servers.set_costs(costs);
    crowd.join(600, 10'000);
    const simulated_crowd::counts seen = crowd.run_s(24);
    EXPECT_EQ(seen.late + seen.behind, 0) << loops << " loops: " << seen;
    EXPECT_GT(seen.joins_failed, 0);
    admitted[loops] = static_cast<double>(crowd.admitted);
  }
  EXPECT_NEAR(admitted[3], admitted[1], 0.15 * admitted[1]);
}

TEST(viewer_loops, the_viewers_of_one_that_freezes_go_elsewhere_in_time) {
  for (const std::uint64_t seed : seeds(2)) {
    simulated_crowd crowd({.sites = 5, .seed = seed, .real_feed = true, .own_links = true, .loops = 3});
    fake_world& world = crowd.servers.world;
    crowd.join(300, 4000);
    crowd.run_s(10);
    world.run_for(world.between(0, segment_period_ms));
    fake_world::node& frozen = crowd.servers.loop_of(seed % 5, 1 + (seed % 2)).host;
    frozen.pause();
    const simulated_crowd::counts during = crowd.run_s(10);
    EXPECT_EQ(during.late + during.behind, 0) << "seed " << seed << ": " << during;
    EXPECT_GT(during.moves, 5);
    frozen.resume();
    const simulated_crowd::counts after = crowd.run_s(10);
    EXPECT_EQ(after.late + after.behind + after.plain, 0) << "seed " << seed << ": " << after;
  }
}

}  // namespace
}  // namespace touchline::testing
