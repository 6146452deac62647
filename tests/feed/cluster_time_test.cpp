#include <gmock/gmock.h>

#include "feed/origin/origin_clock_sync.h"
#include "feed/simulated_feed.h"
#include "model/tunables.h"

namespace touchline::feed {
namespace {

using ::testing::HasSubstr;

constexpr millis hour_ms = 3'600'000;
/// The simulated wall clocks start up to 50 ms out, and each restart adds as much again.
constexpr millis skew_ms = 150;

class short_hold {
 public:
  explicit short_hold(millis hold_ms) { set(hold_ms); }
  short_hold(const short_hold&) = delete;
  short_hold& operator=(const short_hold&) = delete;
  ~short_hold() { set(usual_ms_); }

 private:
  static void set(millis hold_ms) { util::set_tunables("clock_step_hold_ms=" + std::to_string(hold_ms)); }

  millis usual_ms_ = tune::clock_step_hold_ms();
};

/// The hold of its first start is over.
simulated_feed long_running_cluster(std::uint64_t seed) {
  const short_hold hold(0);
  return {3, 3, seed};
}

class cluster_time : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  cluster_time() { cluster.world.network.jitter_ms = 5; }

  [[nodiscard]] millis true_ms() const { return cluster.world.now_ms() + 1'800'000'000'000; }
  void step(node_id id, millis by_ms) { cluster.world[id].wall_offset_ms += by_ms; }
  void restart(node_id id) {
    cluster.kill(id);
    cluster.start(id);
  }
  using clock_reading = decltype(&cluster::cluster_clock::now_ms);
  /// Over the span, the least and the most that any running node is ahead of the true time plus `ahead_ms`.
  std::pair<millis, millis> leads_ms(millis span_ms, millis ahead_ms, clock_reading reading) {
    std::pair<millis, millis> range_ms;
    for (; span_ms > 0; span_ms -= 10) {
      cluster.world.run_for(10);
      for (node_id id = 0; id <= cluster.edges.back(); ++id) {
        if (const auto time_ms = (cluster.time(id).*reading)(); time_ms && !cluster.world[id].killed()) {
          range_ms = std::minmax({range_ms.first, range_ms.second, *time_ms - true_ms() - ahead_ms});
        }
      }
    }
    return range_ms;
  }
  millis worst_error_ms(millis span_ms, millis ahead_ms = 0,
                        clock_reading reading = &cluster::cluster_clock::now_ms) {
    const auto [least_ms, most_ms] = leads_ms(span_ms, ahead_ms, reading);
    return std::max(-least_ms, most_ms);
  }
  millis worst_proven_lead_ms(millis span_ms) {
    return leads_ms(span_ms, 0, &cluster::cluster_clock::proven_ms).second;
  }
  std::string problem(node_id origin) { return cluster.origin(origin).clock_problem(); }

  simulated_feed cluster = long_running_cluster(GetParam());
};
INSTANTIATE_TEST_SUITE_P(seeds, cluster_time, ::testing::Range<std::uint64_t>(1, 7));

TEST_P(cluster_time, every_edge_has_the_origins_median_whatever_its_own_clock) {
  step(cluster.edges[0], hour_ms);
  step(cluster.edges[8], -hour_ms);
  cluster.world.run_for(5000);
  std::vector<millis> walls;
  std::ranges::transform(cluster.origins, std::back_inserter(walls),
                         [&](node_id id) { return cluster.world[id].wall_ms(); });
  std::ranges::sort(walls);
  for (const node_id id : cluster.edges) {
    EXPECT_NEAR(cluster.time(id).now_ms().value() - walls[1], 0, 10);
    EXPECT_LE(cluster.time(id).earliest_ms().value(), walls[1] + 3);
  }
  const match_id final = cluster.create("final");
  cluster.world.run_for(500);
  cluster.publish(final);
  cluster.world.run_for(200);
  const auto held = cluster.edge(cluster.edges[0]).find(final)->find(0);
  EXPECT_NEAR(held->arrived_ms - true_ms(), -200, skew_ms);
  EXPECT_NEAR(cluster.world[cluster.edges[0]].now_ms() - held->arrived_local_ms, 190, 15);
}

TEST_P(cluster_time, an_edge_that_has_no_cluster_time_yet_does_not_stamp_arrivals_by_its_own_clock) {
  cluster.world.run_for(5000);
  const match_id final = cluster.create("final");
  for (const node_id id : cluster.edges) {
    step(id, 2 * hour_ms);
    restart(id);
  }
  constexpr segment_number segments = 50;
  for (segment_number number = 0; number < segments; ++number) {
    cluster.publish(final);
    cluster.world.run_for(10);
  }
  cluster.world.run_for(2000);
  for (const node_id id : cluster.edges) {
    for (segment_number number = 0; number < segments; ++number) {
      EXPECT_NEAR(cluster.edge(id).find(final)->find(number)->arrived_ms - true_ms(), -1250, 1250 + skew_ms);
    }
  }
}

TEST_P(cluster_time, one_origin_after_another_is_wrong_and_says_so_and_nothing_else_changes) {
  for (const node_id wrong : cluster.origins) {
    step(wrong, 360'000);
    EXPECT_LE(worst_error_ms(5000), skew_ms);
    EXPECT_THAT(problem(wrong), ::testing::ContainsRegex("3(59|60).. s ahead of cluster time"));
    EXPECT_EQ(problem((wrong + 1) % 3), "");
    EXPECT_TRUE(cluster.all_current(cluster.edges));
    step(wrong, -360'000);
    EXPECT_EQ(problem(wrong), "");
  }
}

TEST_P(cluster_time, two_that_disagree_with_the_third_down_keep_the_time_that_they_had) {
  cluster.kill(2);
  step(0, -2 * hour_ms);
  EXPECT_LE(worst_error_ms(10'000), skew_ms);
  restart(0);
  EXPECT_LE(worst_error_ms(5000), skew_ms);
  EXPECT_THAT(problem(0), HasSubstr("behind cluster time"));
  EXPECT_EQ(problem(1), "");
}

TEST_P(cluster_time, a_clock_that_is_wrong_at_the_start_is_never_believed) {
  for (node_id id = 0; id <= cluster.edges.back(); ++id) {
    cluster.kill(id);
  }
  step(0, hour_ms);
  std::ranges::for_each(cluster.edges, [&](node_id id) { cluster.start(id); });
  for (const node_id origin : {0, 1}) {
    cluster.start(origin);
    EXPECT_EQ(worst_error_ms(5000), 0);
    EXPECT_THAT(problem(origin), HasSubstr("does not know cluster time"));
    EXPECT_TRUE(cluster.none_current(cluster.edges));
  }
  cluster.start(2);
  EXPECT_LE(worst_error_ms(3000), skew_ms);
  EXPECT_THAT(problem(0), HasSubstr("ahead of cluster time"));
  EXPECT_EQ(problem(1), "");
  EXPECT_TRUE(cluster.all_current(cluster.edges));
}

TEST_P(cluster_time, an_origin_that_restarts_alone_checks_its_clock_against_the_time_that_edges_carry) {
  std::ranges::for_each(cluster.origins, [&](node_id id) { cluster.kill(id); });
  step(0, hour_ms);
  cluster.start(0);
  EXPECT_LE(worst_error_ms(3000), skew_ms);
  EXPECT_NE(problem(0), "");
  cluster.start(1);
  EXPECT_LE(worst_error_ms(3000), skew_ms);
  EXPECT_EQ(problem(1), "");
}

TEST_P(cluster_time, it_follows_when_every_origin_is_corrected_and_not_before) {
  const millis by_ms = GetParam() % 2 == 0 ? hour_ms : -hour_ms;
  step(0, by_ms);
  step(1, by_ms);
  EXPECT_LE(worst_error_ms(12'000), skew_ms);
  EXPECT_NE(problem(0), "");
  cluster.kill(2);
  EXPECT_LE(worst_error_ms(12'000), skew_ms);
  step(2, by_ms);
  cluster.start(2);
  cluster.world.run_for(4000);
  EXPECT_LE(worst_error_ms(2000, by_ms), skew_ms);
  EXPECT_EQ(problem(0), "");
}

TEST_P(cluster_time, a_step_forward_proves_nothing_at_any_node_even_one_that_starts_later) {
  std::ranges::for_each(cluster.origins, [&](node_id id) { step(id, 2 * hour_ms); });
  const auto error_ms = [&] { return worst_error_ms(6000, 0, &cluster::cluster_clock::proven_ms); };
  EXPECT_LE(error_ms(), skew_ms);
  EXPECT_LE(worst_error_ms(100, 2 * hour_ms), skew_ms);
  for (const node_id id : {cluster.origins[0], cluster.origins[1], cluster.origins[2], cluster.edges[0]}) {
    restart(id);
    EXPECT_LE(error_ms(), 2 * skew_ms) << id;
  }
}

TEST_P(cluster_time, clocks_that_step_while_every_origin_is_down_prove_nothing) {
  for (const node_id id : cluster.origins) {
    cluster.kill(id);
    step(id, 2 * hour_ms);
  }
  if (GetParam() % 2 == 0) {
    std::ranges::for_each(cluster.edges, [&](node_id id) { restart(id); });
  }
  std::ranges::for_each(cluster.origins, [&](node_id id) { cluster.start(id); });
  EXPECT_LE(worst_proven_lead_ms(6000), skew_ms);
  EXPECT_LE(worst_error_ms(100, 2 * hour_ms), skew_ms);
}

TEST_P(cluster_time, an_origin_that_takes_a_step_from_the_edges_learns_that_it_is_held) {
  std::ranges::for_each(cluster.origins, [&](node_id id) { step(id, 2 * hour_ms); });
  cluster.world.run_for(6000);
  std::ranges::for_each(cluster.origins, [&](node_id id) { cluster.kill(id); });
  cluster.start(0);
  EXPECT_LE(worst_proven_lead_ms(6000), skew_ms);
  EXPECT_EQ(problem(0), "");
}

TEST_P(cluster_time, a_start_is_held_only_for_a_while_however_far_apart_the_origins_are) {
  cluster.world.network.distance_ms = [](node_id, node_id) { return 150; };
  std::ranges::for_each(cluster.edges, [&](node_id id) { cluster.kill(id); });
  const short_hold hold(3000);
  std::ranges::for_each(cluster.origins, [&](node_id id) { restart(id); });
  cluster.world.run_for(2000);
  EXPECT_TRUE(cluster.time(0).held());
  cluster.world.run_for(3000);
  for (int look = 0; look < 100; ++look) {
    cluster.world.run_for(10);
    ASSERT_FALSE(cluster.time(0).held());
  }
}

TEST(a_step_forward, is_believed_once_it_has_lasted_longer_than_a_match_takes_receipts) {
  testing::fake_world world(1);
  cluster::cluster_clock time(world[0]);
  time.set(hour_ms);
  time.set(4 * hour_ms);
  world.run_for(hour_ms);
  EXPECT_EQ(time.proven_ms(), 2 * hour_ms);
  world.run_for(60'000);
  time.set(5 * hour_ms + 60'000);
  EXPECT_EQ(time.proven_ms(), 5 * hour_ms + 60'000);
}

TEST_P(cluster_time, heartbeats_that_waited_in_a_frozen_node_do_not_set_it_back) {
  for (const node_id frozen : {cluster.origins[0], cluster.edges[0], cluster.edges[5]}) {
    cluster.world[frozen].pause();
    cluster.world.run_for(1500 + static_cast<millis>(GetParam() % 2) * 60'000);
    cluster.world[frozen].resume();
    EXPECT_LE(worst_error_ms(2000), skew_ms);
  }
}

TEST(a_single_origin, keeps_the_time_that_it_started_with_through_a_step) {
  testing::fake_world world(1);
  cluster::cluster_map map;
  map.add_nodes()->set_role(cluster::origin);
  const cluster::map_view view(0, map);
  cluster::cluster_clock time(world[0]);
  const origin_clock_sync sync(world[0], world[0], view, time);
  EXPECT_EQ(time.now_ms(), world[0].wall_ms());
  world[0].wall_offset_ms += 300;
  world.run_for(1000);
  EXPECT_EQ(time.now_ms(), world[0].wall_ms()) << "a small correction is followed";
  world[0].wall_offset_ms += hour_ms;
  world.run_for(10'000);
  EXPECT_EQ(time.now_ms(), world[0].wall_ms() - hour_ms);
  EXPECT_THAT(sync.problem(), HasSubstr("or restart the origin"));
}

}  // namespace
}  // namespace touchline::feed
