#include "rehearsal/checker/package_checks.h"

#include <gmock/gmock.h>

#include "publishing/match_generator.h"

namespace touchline::rehearsal {
namespace {

using ::testing::HasSubstr;

enum : std::uint8_t { package, outsider, heavy, light, capped };

std::string first_fault(const std::vector<std::uint16_t>& shown) {
  const model::catalogue choices =
      publishing::generate_catalogue({.sponsors = 2, .packages = 1, .rotate_s = 4});
  package_turns turns;
  std::string fault;
  for (segment_number number = 0; number < shown.size() && fault.empty(); ++number) {
    fault = turns.take(choices, number, package, shown[number]);
  }
  return fault;
}

TEST(package_checks, find_a_stranger_a_broken_turn_and_a_passed_cap) {
  EXPECT_EQ(first_fault({heavy, heavy, capped, capped, capped, capped, light}), "");
  EXPECT_THAT(first_fault({outsider}), HasSubstr("not in"));
  EXPECT_THAT(first_fault({heavy, light}), HasSubstr("turn"));
  EXPECT_THAT(first_fault({capped, capped, capped, capped, capped}), HasSubstr("cap"));
}

TEST(package_checks, find_totals_that_miss_a_weight_or_a_goal) {
  const model::catalogue choices = publishing::generate_catalogue({.packages = 1, .package_goal = 1000});
  const auto fault = [&](std::uint64_t of_heavy, std::uint64_t of_steered) {
    return judge_package_totals(choices, choices.sponsor_records(0).package(),
                                {{"heavy-1", of_heavy}, {"light-1", 50'000}, {"steered-1", of_steered}});
  };
  EXPECT_EQ(fault(101'000, 985), "");
  EXPECT_THAT(fault(50'000, 985), HasSubstr("weight"));
  EXPECT_THAT(fault(101'000, 1025), HasSubstr("goal"));
}

}  // namespace
}  // namespace touchline::rehearsal
