#include "tracing/evidence.h"

#include <gtest/gtest.h>

#include "pixels/mark.h"

namespace touchline::tracing {
namespace {

const mark window{"sixteen byte key", 2040, 40};
constexpr session_id pirate{3, 1, 0};

readings sent_to(const session_id& session) {
  readings read;
  for (segment_number number = window.first; number < window.first + window.segments; ++number) {
    read[number % pixels::mark_numbers] = pixels::mark_variant(window.key, session, number);
  }
  return read;
}

TEST(evidence, innocent_sessions_agree_as_often_as_the_bound_assumes) {
  constexpr std::uint64_t sessions = 200'000;
  constexpr std::size_t threshold = 18;
  const evidence seen(sent_to(pirate), window);
  ASSERT_EQ(seen.agreements(pirate), window.segments);
  double lucky = 0;
  std::size_t best = 0;
  for (std::uint64_t id = 1; id <= sessions; ++id) {
    const std::size_t agreements = seen.agreements({3, 1, id});
    lucky += agreements >= threshold ? 1 : 0;
    best = std::max(best, agreements);
  }
  EXPECT_NEAR(lucky / wrong_chance(threshold, seen.size(), sessions), 1, 0.1);
  EXPECT_GT(wrong_chance(best, seen.size(), sessions), max_wrong_chance);
}

TEST(evidence, a_larger_audience_takes_more_video) {
  EXPECT_EQ(readings_needed(1), 15);
  EXPECT_EQ(readings_needed(1'200'000), 26);
  EXPECT_EQ(wrong_chance(0, 5, 1), 1);
}

TEST(evidence, readings_from_outside_the_mark_do_not_count) {
  EXPECT_EQ(evidence(sent_to(pirate), {window.key, window.first + 30, 100}).size(), 10);
}

}  // namespace
}  // namespace touchline::tracing
