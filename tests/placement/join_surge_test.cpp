#include "placement/join_surge.h"

#include <gtest/gtest.h>

#include "support/fake_world.h"

namespace touchline::placement {
namespace {

struct JoinSurge : ::testing::Test {
  /// What the last was told. Each takes the loop that long.
  millis join(int joins, millis apart_ms, millis cost_ms = 0) {
    millis delay_ms = 0;
    for (; joins > 0; --joins) {
      world[0].after(0, [&] {
        delay_ms = surge.book_standby();
        world[0].spend_cpu(1000 * cost_ms);
      });
      world.run_for(apart_ms);
    }
    return delay_ms;
  }

  testing::fake_world world{1};
  join_surge surge{world[0], 1};
};

TEST_F(JoinSurge, SteadyJoinsAndSmallCrowdsOpenTheirStandbysAtOnce) {
  EXPECT_EQ(join(1000, 6, 5), 0);
  EXPECT_EQ(join(200, 1, 1), 0);
  EXPECT_FALSE(surge.fills_loop());
}

TEST_F(JoinSurge, ASurgesStandbysComeAtASteadyRateAndWithinAMinute) {
  EXPECT_NEAR(join(2000, 2), 2000 * (5 - 2) - 1000, 10);
  EXPECT_EQ(join(20'000, 1), 60'000);
  world.run_for(61'000);
  EXPECT_EQ(join(1, 1), 0);
}

TEST_F(JoinSurge, AnEdgeWithTwoCoresTakesStandbysTwiceAsFast) {
  join_surge larger(world[0], 2);
  millis delay_ms = 0;
  for (int joins = 0; joins < 2000; ++joins) {
    delay_ms = larger.book_standby();
  }
  EXPECT_EQ(delay_ms, 2000 * 5 / 2 - 1000);
}

TEST_F(JoinSurge, ABusyLoopsStandbysWaitFromTheStartOfTheSurge) {
  EXPECT_GE(join(600, 3, 2), 15'000);
}

TEST_F(JoinSurge, ViewersAreKeptHereOnlyWhileTheLoopIsNearlyFull) {
  join(1000, 3, 2);
  EXPECT_FALSE(surge.fills_loop());
  join(2000, 3, 3);
  EXPECT_TRUE(surge.fills_loop());
  world.run_for(10'000);
  EXPECT_FALSE(surge.fills_loop());
}

}  // namespace
}  // namespace touchline::placement
