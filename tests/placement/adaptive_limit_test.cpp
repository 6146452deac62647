#include "placement/adaptive_limit.h"

#include <gtest/gtest.h>

namespace touchline::placement {
namespace {

void observe(adaptive_limit& bounds, int bursts, pressure burst, std::uint32_t viewers) {
  for (int each = 0; each < bursts; ++each) {
    bounds.observe(burst, viewers);
  }
}

TEST(safe_capacity, follows_the_cores_until_files_run_short) {
  EXPECT_EQ(safe_capacity(1, 1'000'000), 4000);
  EXPECT_EQ(safe_capacity(8, 1'000'000), 32'000);
  EXPECT_EQ(safe_capacity(8, 20'000), 9000);
  EXPECT_EQ(safe_capacity(1, 1024), 384);
  EXPECT_EQ(safe_capacity(0.25, 20'000), 1000);
  EXPECT_EQ(safe_capacity(0.001, 20'000), 100);
  EXPECT_EQ(safe_capacity(0, 0), 1);
}

TEST(adaptive_limit, ignores_two_bad_bursts) {
  adaptive_limit bounds(1500);
  observe(bounds, 5, {.write_ms = 20, .late_ms = 50}, 1200);
  observe(bounds, 2, {.write_ms = 5000, .late_ms = 5000}, 1200);
  EXPECT_EQ(bounds.bound(), 1500);
}

TEST(adaptive_limit, ignores_a_bad_burst_that_was_the_last_of_its_match) {
  adaptive_limit bounds(1500);
  observe(bounds, 1, {.write_ms = 5000, .late_ms = 5000}, 1200);
  observe(bounds, 9, {}, 1200);
  EXPECT_EQ(bounds.bound(), 1500);
}

TEST(adaptive_limit, falls_under_compositing_overload) {
  adaptive_limit bounds(1500);
  observe(bounds, 10, {.combinations = 900, .write_ms = 20, .compose_ms = 1500, .late_ms = 1600}, 1200);
  EXPECT_TRUE(bounds.running_late());
  EXPECT_LT(bounds.bound(), 1200);
}

TEST(adaptive_limit, falls_further_when_viewers_share_their_combinations) {
  adaptive_limit shared(1500);
  adaptive_limit distinct(1500);
  observe(shared, 5, {.combinations = 50, .write_ms = 20, .compose_ms = 290, .late_ms = 310}, 1200);
  observe(distinct, 5, {.combinations = 1190, .write_ms = 20, .compose_ms = 290, .late_ms = 310}, 1200);
  EXPECT_LT(shared.bound(), distinct.bound());
}

TEST(adaptive_limit, recovers_gradually) {
  adaptive_limit bounds(1500);
  observe(bounds, 10, {.write_ms = 700, .late_ms = 700}, 600);
  const std::uint32_t lowest = bounds.bound();
  observe(bounds, 4, {.write_ms = 20, .late_ms = 20}, 400);
  EXPECT_GT(bounds.bound(), lowest);
  EXPECT_LT(bounds.bound(), 2 * lowest);
  observe(bounds, 20, {.write_ms = 20, .late_ms = 20}, 400);
  EXPECT_EQ(bounds.bound(), 1500);
}

}  // namespace
}  // namespace touchline::placement
