// The real player over HTTPS, on slow hosts that then lose one site of three.
#include <gtest/gtest-spi.h>

#include "edge/simulated_crowd.h"

namespace touchline::testing {
namespace {

/// Of a larger crowd, about 840 have got in by then, and the rest keep trying.
std::uint64_t late_after_the_loss(std::uint32_t people) {
  simulated_crowd crowd({.sites = 3});
  edge_costs costs = https_costs;
  costs.render_ms = 0.01;
  costs.overlay_us = 20;
  costs.slowdown = 30;
  crowd.servers.set_costs(costs);
  crowd.join(people, 20'000);
  crowd.run_s(22);
  EXPECT_EQ(crowd.run_s(7).late, 0);
  EXPECT_GT(crowd.admitted, 600);
  crowd.servers.silence(0);
  const auto seen = crowd.run_s(12);
  return seen.late + seen.behind;
}

TEST(lost_site, slow_hosts_that_have_refused_nobody_carry_its_viewers) {
  EXPECT_EQ(late_after_the_loss(900), 0);
}

TEST(lost_site, known_issue_its_viewers_connect_late_while_a_refused_crowd_keeps_dialling) {
  const std::uint64_t late = late_after_the_loss(2400);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

}  // namespace
}  // namespace touchline::testing
