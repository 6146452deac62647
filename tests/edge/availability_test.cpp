#include "edge/delivery/availability.h"

#include <gtest/gtest.h>

namespace touchline::edge {
namespace {

using enum availability;
constexpr millis now_ms = 1'800'000'000'000;

/// Segments `first` to `last`, all sealed just now.
feed::match holding(segment_number first, segment_number last, std::uint32_t duration_ms = 2000,
                    millis spacing_ms = 2000) {
  feed::match match;
  for (segment_number number = first; number <= last; ++number) {
    auto held = std::make_shared<feed::held_seal>();
    held->sealed.set_number(number);
    held->sealed.set_time_ms(number * spacing_ms);
    held->sealed.set_sealed_ms(now_ms);
    held->sealed.set_duration_ms(duration_ms);
    match.seals.push_back(held);
  }
  return match;
}

TEST(availability, three_past_the_newest_are_waited_for) {
  const feed::match match = holding(10, 17);
  EXPECT_EQ(availability_of(match, 9, true), too_old);
  EXPECT_EQ(availability_of(match, 17, true), present);
  EXPECT_EQ(availability_of(match, 20, true), coming);
  EXPECT_EQ(availability_of(match, 21, true), too_far_ahead);
  EXPECT_EQ(availability_of(match, (std::uint64_t{1} << 32) + 17, true), too_far_ahead);
  EXPECT_EQ(availability_of({}, 0, true), coming);
}

TEST(availability, a_node_that_is_not_current_vouches_only_for_what_it_holds) {
  const feed::match match = holding(10, 17);
  EXPECT_EQ(availability_of(match, 17, false), present);
  for (const segment_number number : {9, 18, 99}) {
    EXPECT_EQ(availability_of(match, number, false), unknown);
  }
}

TEST(availability, a_backlog_ages_by_its_media) {
  const feed::match match = holding(0, 151);
  EXPECT_EQ(availability_of(match, 0, true), too_old);
  EXPECT_EQ(availability_of(match, 1, true), present);
  EXPECT_EQ(availability_of(match, 151, true), present);
}

TEST(availability, a_stall_ages_nothing) {
  EXPECT_EQ(availability_of(holding(0, 3, 2000, 600'000), 0, true), present);
}

TEST(availability, long_segments_age_sooner_and_are_held_for_longer) {
  const feed::match match = holding(0, 51, 6000);
  EXPECT_EQ(availability_of(match, 0, true), too_old);
  EXPECT_EQ(availability_of(match, 1, true), present);
  EXPECT_EQ(default_hold_ms(match), 18'000);
  EXPECT_EQ(default_hold_ms(holding(0, 3, 500)), 6000);
  EXPECT_EQ(default_hold_ms({}), 6000);
}

TEST(availability, nothing_follows_the_end) {
  feed::match match = holding(0, 4);
  match.info.set_ended_ms(now_ms);
  match.info.set_segment_count(6);
  EXPECT_EQ(availability_of(match, 5, true), coming);
  EXPECT_EQ(availability_of(match, 6, false), after_the_end);
}

}  // namespace
}  // namespace touchline::edge
