#include "edge/load/write_cost.h"

#include <gtest/gtest.h>

namespace touchline::edge {
namespace {

constexpr std::uint32_t viewers = 10'000;

/// Slices of 2 ms, as the delivery queue writes them.
void write_for(write_cost& cost, millis span_ms, std::uint32_t responses_a_slice) {
  for (millis done_ms = 0; done_ms < span_ms; done_ms += 2) {
    cost.record(responses_a_slice, 2, 2, viewers);
  }
}

TEST(write_cost, a_loss_of_the_processor_shows_long_before_half_the_viewers_are_written_to) {
  write_cost cost;
  write_for(cost, 1000, 200);
  EXPECT_NEAR(cost.time_for_ms(viewers), 100, 5);
  write_for(cost, 100, 20);
  EXPECT_NEAR(cost.time_for_ms(viewers), 1000, 50);
}

TEST(write_cost, one_stall_is_not_taken_for_that) {
  write_cost cost;
  write_for(cost, 1000, 200);
  cost.record(1, 50, 0, viewers);
  write_for(cost, 50, 200);
  EXPECT_LT(cost.time_for_ms(viewers), 150);
}

TEST(write_cost, nor_are_stalls_in_a_few_lone_writes) {
  write_cost cost;
  write_for(cost, 1000, 200);
  for (int stalls = 0; stalls < 3; ++stalls) {
    cost.record(1, 50, 0, viewers);
  }
  EXPECT_LT(cost.time_for_ms(viewers), 450);
}

TEST(write_cost, a_few_cheap_writes_at_the_end_of_a_burst_are_not_taken_for_relief) {
  write_cost cost;
  write_for(cost, 2000, 20);
  write_for(cost, 4, 200);
  EXPECT_GT(cost.time_for_ms(viewers), 900);
  write_for(cost, 200, 200);
  EXPECT_LT(cost.time_for_ms(viewers), 130);
}

}  // namespace
}  // namespace touchline::edge
