#include "overlay/match/goal_marks.h"

#include <gtest/gtest.h>

#include "overlay/folded_match.h"

namespace touchline::overlay {
namespace {

TEST(goal_marks, follow_a_goals_time_through_an_outage_and_an_amendment) {
  folded_match match;
  std::vector<model::seal> seals;
  const auto seal = [&](millis time_ms) {
    const model::seal previous = seals.empty() ? model::seal() : seals.back();
    model::seal next = match.seal_at(time_ms, previous);
    next.set_number(seals.size());
    add_goal_marks(next, match.folded.snapshot(), banner_queue(previous.figures()),
                   [&](std::uint32_t number) { return &seals.at(number); });
    return goal_marks_json(seals.emplace_back(next)).dump();
  };
  for (const millis time_ms : {0, 2000, 4000, 6000, 60'000}) {
    seal(time_ms);
  }
  match.add(6500, R"("type":"goal","team":"home")");
  EXPECT_EQ(seal(62'000), R"([{"segment":3,"team":"home"}])");
  match.add(2500, R"("type":"goal","team":"home","amends":1)");
  EXPECT_EQ(seal(64'000), R"([{"segment":1,"team":"home"}])");
}

}  // namespace
}  // namespace touchline::overlay
