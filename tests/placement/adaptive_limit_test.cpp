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
  EXPECT_EQ(bounds.limit(), 1500);
}

TEST(adaptive_limit, ignores_a_bad_burst_that_was_the_last_of_its_match) {
  adaptive_limit bounds(1500);
  observe(bounds, 1, {.write_ms = 5000, .late_ms = 5000}, 1200);
  observe(bounds, 9, {}, 1200);
  EXPECT_EQ(bounds.bound(), 1500);
}

TEST(adaptive_limit, falls_under_compositing_overload_but_refuses_nobody) {
  adaptive_limit bounds(1500);
  observe(bounds, 10, {.combinations = 900, .write_ms = 20, .compose_ms = 1500, .late_ms = 1600}, 1200);
  EXPECT_TRUE(bounds.running_late());
  EXPECT_LT(bounds.bound(), 1200);
  EXPECT_EQ(bounds.limit(), 1500);
}

TEST(adaptive_limit, falls_further_when_viewers_share_their_combinations) {
  adaptive_limit shared(1500);
  adaptive_limit distinct(1500);
  observe(shared, 5, {.combinations = 50, .write_ms = 20, .compose_ms = 290, .late_ms = 310}, 1200);
  observe(distinct, 5, {.combinations = 1190, .write_ms = 20, .compose_ms = 290, .late_ms = 310}, 1200);
  EXPECT_LT(shared.bound(), distinct.bound());
}

TEST(adaptive_limit, stops_joins_short_of_a_capacity_that_is_far_too_high) {
  adaptive_limit bounds(1'000'000);
  observe(bounds, 5, {.write_ms = 800, .late_ms = 820}, 20'000);
  EXPECT_EQ(bounds.limit(), 25'000);
  EXPECT_LT(bounds.bound(), 20'000);
}

TEST(adaptive_limit, stops_joins_where_the_link_has_room_left_for_lost_sites) {
  adaptive_limit bounds(1800);
  for (int window = 0; window < 5; ++window) {
    bounds.observe({.link = {.busy_ms = 1000, .bytes = 50'000'000, .viewers = 100}}, 100, 0.6);
  }
  EXPECT_EQ(bounds.limit(), 120);
}

TEST(adaptive_limit, viewers_who_arrive_after_the_burst_do_not_raise_the_links_limit) {
  adaptive_limit bounds(10'000);
  bounds.observe({.link = {.busy_ms = 1000, .bytes = 50'000'000, .viewers = 100, .queued = true}}, 300, 0.6);
  EXPECT_EQ(bounds.limit(), 120);
}

TEST(adaptive_limit, a_first_measure_of_the_link_that_was_too_high_is_dropped_at_once) {
  adaptive_limit bounds(10'000);
  bounds.observe({.link = {.busy_ms = 350, .bytes = 35'000'000, .viewers = 70, .queued = true}}, 70, 0.6);
  bounds.observe({.link = {.busy_ms = 1000, .bytes = 50'000'000, .viewers = 100, .queued = true}}, 100, 0.6);
  EXPECT_EQ(bounds.limit(), 120);
}

TEST(adaptive_limit, a_machine_that_comes_back_keeps_to_others_limit_while_its_own_measure_is_new) {
  adaptive_limit bounds(10'000);
  bounds.assume_link_limit(30);
  observe(bounds, 2, {.link = {.download_ms = 500}}, 25);
  const pressure too_high{.link = {.busy_ms = 1000, .viewers = 60, .download_ms = 500, .queued = true}};
  observe(bounds, 2, too_high, 25);
  EXPECT_EQ(bounds.limit(), 49);  // the whole link, by its downloads
  observe(bounds, 2, too_high, 25);
  EXPECT_EQ(bounds.limit(), 120);
}

TEST(adaptive_limit, does_not_take_a_few_slow_viewers_for_a_slow_link) {
  adaptive_limit bounds(1800);
  for (int window = 0; window < 5; ++window) {
    bounds.observe({.link = {.busy_ms = 1900, .bytes = 1'000'000, .viewers = 2}}, 2, 0.6);
  }
  EXPECT_GE(bounds.limit(), 30);
}

TEST(adaptive_limit, starts_from_what_others_links_carry_until_its_own_shows_more) {
  adaptive_limit bounds(1800);
  observe(bounds, 5, {}, 0);
  bounds.assume_link_limit(110);
  EXPECT_EQ(bounds.limit(), 110);
  observe(bounds, 2, {.link = {.busy_ms = 60, .bytes = 55'000'000, .viewers = 110}}, 110);
  EXPECT_EQ(bounds.limit(), 220);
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
