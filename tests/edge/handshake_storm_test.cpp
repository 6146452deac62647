// More handshakes come at once than admission keeps time for (journal/cheaper-handshakes.md).
#include <gtest/gtest-spi.h>

#include "edge/simulated_crowd.h"

namespace touchline::testing {
namespace {

/// Small segments on a host ten times slower than a real one, so that each viewer stands for ten.
constexpr edge_costs costs{
    .read_us = 20, .write_us = 24, .render_ms = 0.001, .connection_us = 580, .join_us = 150, .slowdown = 10};

std::uint64_t late_when_all_reconnect(std::uint32_t viewers_each, bool standbys_too) {
  simulated_crowd crowd({.sites = 3, .all_shards = true});
  crowd.servers.set_costs(costs);
  crowd.join(3 * viewers_each, 16'000);
  EXPECT_EQ(crowd.run_s(20).late, 0);
  standbys_too ? crowd.reset_all_connections() : crowd.drop_connections();
  const auto seen = crowd.run_s(8);
  return seen.late + seen.behind;
}

TEST(handshake_storm, two_thousand_viewers_a_core_can_all_reconnect_at_once) {
  EXPECT_EQ(late_when_all_reconnect(200, false), 0);
  EXPECT_EQ(late_when_all_reconnect(200, true), 0);
}

TEST(handshake_storm, four_thousand_viewers_a_core_can_if_they_keep_their_standbys) {
  EXPECT_EQ(late_when_all_reconnect(400, false), 0);
}

TEST(handshake_storm, edges_with_no_capacity_set_admit_only_as_many_as_can_all_reconnect) {
  simulated_crowd crowd({.sites = 3, .all_shards = true});
  crowd.servers.set_costs(costs);
  for (simulated_edge& each : crowd.servers.edges) {
    each.core.load().keep_time_for_reconnecting(true);
  }
  crowd.join(3 * 400, 16'000);
  crowd.run_s(20);
  EXPECT_GT(crowd.admitted, 3 * 180);
  crowd.reset_all_connections();
  const auto seen = crowd.run_s(8);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
}

TEST(handshake_storm, they_fill_the_time_that_one_period_has_and_can_reconnect_at_any_moment_of_it) {
  for (const millis moment_ms : {0, 400, 800, 1200, 1600, 1900}) {
    simulated_crowd crowd({.sites = 3, .all_shards = true});
    crowd.servers.set_costs(costs);
    for (simulated_edge& each : crowd.servers.edges) {
      each.core.load().keep_time_for_reconnecting(true);
    }
    crowd.join(3 * 400, 16'000);
    crowd.run_s(20);
    crowd.servers.world.run_for(moment_ms);
    EXPECT_GT(crowd.admitted, 3 * 240);
    crowd.reset_all_connections();
    const auto seen = crowd.run_s(8);
    EXPECT_EQ(seen.late + seen.behind, 0) << moment_ms << ' ' << crowd.admitted << ' ' << seen;
  }
}

TEST(handshake_storm, known_issue_four_thousand_viewers_a_core_who_lose_them_too_cannot) {
  const std::uint64_t late = late_when_all_reconnect(400, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

/// The surge is quick enough for standbys to be put off, and the hosts slow down after it.
std::uint64_t late_when_a_site_is_lost(millis after_the_surge_s) {
  simulated_crowd crowd({.sites = 3, .all_shards = true});
  edge_costs quick = costs;
  quick.slowdown = 1;
  crowd.servers.set_costs(quick);
  crowd.join(3 * 1200, 1500);
  EXPECT_EQ(crowd.run_s(2 + after_the_surge_s).late, 0);
  crowd.servers.set_costs(costs);
  crowd.servers.silence(0);
  const auto seen = crowd.run_s(8);
  return seen.late + seen.behind;
}

TEST(handshake_storm, twelve_thousand_viewers_an_edge_who_have_their_standbys_outlive_a_site) {
  EXPECT_EQ(late_when_a_site_is_lost(26), 0);
}

TEST(handshake_storm, known_issue_those_whose_standbys_a_surge_has_put_off_do_not) {
  const std::uint64_t late = late_when_a_site_is_lost(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

}  // namespace
}  // namespace touchline::testing
