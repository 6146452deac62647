// The real player, on hosts that can only just read and write a stalled encoder's backlog in time.
#include "edge/simulated_crowd.h"

namespace touchline::testing {
namespace {

/// How long the encoder stalls. That decides how many of the players' polls are unread when it flushes.
struct backlog : ::testing::TestWithParam<millis> {};
INSTANTIATE_TEST_SUITE_P(stalls, backlog, ::testing::Values(14'020, 14'510, 15'000));

/// Seven segments for 300 viewers take each loop 1.7 s.
TEST_P(backlog, that_fits_is_on_time_and_few_players_hedge) {
  constexpr std::uint32_t viewers = 900;
  simulated_crowd crowd({.sites = 3});
  crowd.join(viewers, 8000);
  crowd.run_s(12);
  edge_costs costs = https_costs;
  costs.render_ms = 0.4;
  costs.overlay_us = 20;
  costs.slowdown = 18;
  crowd.servers.set_costs(costs);
  crowd.run_s(6);
  ASSERT_EQ(crowd.run_s(6).late, 0);
  crowd.servers.stall(GetParam());
  const auto seen = crowd.run_s(26);
  EXPECT_GE(seen.segments, 13 * viewers);
  EXPECT_EQ(seen.late + seen.behind + seen.moves, 0) << seen;
  EXPECT_LT(seen.hedges, viewers / 3) << seen;
}

}  // namespace
}  // namespace touchline::testing
