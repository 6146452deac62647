// The real player and session client, with replicas that are slow or out of reach.
#include <gtest/gtest-spi.h>

#include "edge/mixed_crowd.h"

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

TEST_P(slow_replicas, that_take_over_a_second_cost_neither_time_nor_the_preferences) {
  answer_in(1400);
  EXPECT_EQ(crowd.run_s(10).late, 0);  // the panic that so sudden a change causes has then passed
  crowd.servers.silence(0);
  const auto seen = crowd.run_s(20);
  EXPECT_EQ(seen.without_preferences, 0);
  EXPECT_GE(seen.segments, 8 * audience) << seen;
  EXPECT_LT(seen.longest_ms, 2 * segment_period_ms);
  EXPECT_EQ(seen.late, 0);
}

/// Every link stalls as the site goes silent, so no alarm is believed, and its viewers leave at their
/// deadline.
TEST_P(slow_replicas, known_issue_that_turn_slow_just_as_a_site_is_lost_cost_overlays_for_a_moment) {
  answer_in(1400);
  crowd.servers.silence(0);
  const auto seen = crowd.run_s(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.without_preferences, 0), "");
  EXPECT_LE(seen.without_preferences, audience);
  EXPECT_GE(seen.segments, 8 * audience) << seen;
  EXPECT_LT(seen.longest_ms, 2 * segment_period_ms);
  EXPECT_EQ(seen.late, 0);
  EXPECT_EQ(crowd.run_s(10).without_preferences, 0);
}

TEST_P(slow_replicas, in_a_network_that_is_slow_everywhere_make_nobody_move) {
  const prometheus::Counter& alarms = util::counter("touchline_standby_alarms_total", "");
  const prometheus::Counter& redirects = edge::redirect_counter("no_lease");
  world.network.jitter_ms = 2500;
  crowd.run_s(2);
  const double before = alarms.Value() + redirects.Value();
  const auto seen = crowd.run_s(30);
  EXPECT_EQ(alarms.Value() + redirects.Value(), before);
  EXPECT_GT(seen.without_preferences, 0) << seen;
  EXPECT_EQ(seen.moves + seen.late + seen.behind, 0) << seen;
}

TEST_P(slow_replicas, that_never_answer_cost_the_preferences_and_not_the_video) {
  for (node_id id = 0; id < crowd.servers.edges.size(); ++id) {
    for (node_id other = 0; other < id; ++other) {
      world.cut({id}, {other});
    }
  }
  crowd.run_s(10);
  // So that no burst lies across either end of what is counted.
  world.run_for(crowd.servers.published_ms(crowd.servers.published() - 1) + segment_period_ms - 1 -
                world.now_ms());
  const auto seen = crowd.run_s(10);
  EXPECT_EQ(seen.without_preferences, seen.segments);
  EXPECT_GE(seen.segments, 5 * audience) << seen;
  EXPECT_EQ(seen.behind, 0) << seen;
  EXPECT_LT(seen.longest_ms, 2 * segment_period_ms);

  world.heal();
  crowd.run_s(4);
  EXPECT_EQ(crowd.run_s(4).plain, 0);
}

TEST(unreachable_replicas, leave_time_for_a_burst_that_fills_most_of_the_link) {
  for (const millis phase_ms : {100, 600, 1100, 1600}) {
    mixed_crowd day(phase_ms);
    day.crowd.join(3 * mixed_crowd::fit_each, 8000);
    day.crowd.run_s(20);
    ASSERT_GE(day.crowd.admitted, 2 * mixed_crowd::fit_each);
    day.world.run_for(day.servers.published_ms(day.servers.published() - 1) + segment_period_ms + phase_ms -
                      day.world.now_ms());
    day.world.cut({0}, {1, 2, 3, 4});
    const auto seen = day.crowd.run_s(12);
    EXPECT_EQ(seen.late + seen.behind, 0) << phase_ms << ": " << seen;
  }
}

/// It cannot tell them from frozen ones until the origins have had time to call them dead.
TEST(unreachable_replicas, known_issue_viewers_stay_for_plain_video_although_other_edges_could_serve_them) {
  simulated_crowd crowd({.sites = 5});
  crowd.join(audience, 2000);
  crowd.run_s(12);
  crowd.servers.world.cut({0}, {1, 2, 3, 4});
  crowd.run_s(10);
  const auto seen = crowd.run_s(6);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.without_preferences, 0), "");
}

TEST(frozen_replicas, are_not_sent_the_viewers_of_the_one_that_is_left) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    simulated_crowd crowd({.sites = 3, .seed = seed});
    fake_world& world = crowd.servers.world;
    crowd.join(audience, 2000);
    crowd.run_s(12);
    world.run_for(world.between(0, segment_period_ms));
    const prometheus::Counter& redirects = edge::redirect_counter("no_lease");
    const double before = redirects.Value();
    crowd.servers.silence(1);
    crowd.servers.silence(2);
    EXPECT_GT(crowd.run_s(18).without_preferences, audience);
    EXPECT_EQ(redirects.Value(), before) << seed;
  }
}

}  // namespace
}  // namespace touchline::testing
