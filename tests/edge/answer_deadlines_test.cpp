#include "edge/delivery/answer_deadlines.h"

#include <gtest/gtest.h>

namespace touchline::edge {
namespace {

/// Its segment came at 1,000 ms.
constexpr answer_deadlines::waiting due(millis now_ms, millis wait_ends_ms) {
  return {wait_ends_ms, true, true, now_ms - 1000};
}

TEST(answer_deadlines, a_wait_is_extended_only_for_a_segment_that_exists) {
  const answer_deadlines idle{.time_to_answer_ms = 20};
  EXPECT_EQ(idle.answer_from_ms({.wait_ends_ms = 1300}), 1300);
  EXPECT_EQ(idle.answer_from_ms(due(1100, 1300)), 1300 + tune::wait_grace_ms() - 20);
}

TEST(answer_deadlines, a_full_network_is_not_spent_on_204s_for_those_who_are_behind) {
  const answer_deadlines squeezed{.time_to_carry_ms = 5000, .queue_ms = 50};
  EXPECT_EQ(squeezed.answer_from_ms(due(1100, 1300)), 1300);
  EXPECT_EQ(squeezed.answer_from_ms({.wait_ends_ms = 1300, .segment_exists = true, .behind = true}),
            1300 + tune::wait_grace_ms() - 100);
}

TEST(answer_deadlines, a_short_wait_costs_no_overlay_while_the_loop_has_time) {
  EXPECT_FALSE(answer_deadlines({.time_to_answer_ms = 200}).needs_plain(due(1100, 1050)));
  EXPECT_FALSE(answer_deadlines({.time_to_answer_ms = 20}).needs_plain(due(1400, 1050)));
}

TEST(answer_deadlines, a_204_never_takes_a_viewer_past_the_promise) {
  EXPECT_TRUE(answer_deadlines({}).needs_plain(due(2900, 2850)));
  EXPECT_FALSE(answer_deadlines({}).needs_plain(due(9000, 8950)));  // one who is far behind may as well wait
}

TEST(answer_deadlines, an_overloaded_machine_sends_plain_as_soon_as_a_wait_ends) {
  const answer_deadlines starved{.plain_helps = true, .time_to_answer_ms = 400};
  EXPECT_TRUE(starved.needs_plain(due(1010, 9000)));
  EXPECT_EQ(starved.answer_from_ms(due(1010, 9000)), 9000);
  EXPECT_EQ(starved.answer_from_ms({.wait_ends_ms = 1300}), 1300);
}

}  // namespace
}  // namespace touchline::edge
