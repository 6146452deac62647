#include "publishing/match_generator.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "overlay/input/catalogue.h"
#include "publishing/play_simulation.h"
#include "util/json.h"

namespace touchline::publishing {
namespace {

constexpr millis kickoff_ms = 1'799'100'000'000;

std::vector<overlay::event> generate(const match_settings& settings, millis length_ms, millis draw_ms) {
  match_generator generator(settings);
  generator.begin(1, kickoff_ms, 0);
  std::vector<overlay::event> events;
  for (millis played_ms = draw_ms; played_ms <= length_ms; played_ms += draw_ms) {
    std::ranges::move(generator.until(kickoff_ms + played_ms), std::back_inserter(events));
  }
  return events;
}

TEST(match_generator, the_seed_alone_decides_the_events) {
  const auto events = generate({.seed = 7}, 6000, 6000);
  EXPECT_EQ(generate({.seed = 7}, 6000, 30), events);
  EXPECT_NE(generate({.seed = 8}, 6000, 6000), events);
}

TEST(match_generator, tracks_twenty_two_players_at_the_rate_asked_for) {
  const auto events = generate({.tracking_hz = 25, .incidents_per_minute = 0}, 2000, 100);
  ASSERT_EQ(events.size(), 51U);
  EXPECT_EQ(events.back().seq, 51U);
  EXPECT_EQ(events.back().time_ms, kickoff_ms + 2000);
  EXPECT_EQ(util::json::parse(events.back().canonical)["players"].size(), 22U);
}

TEST(match_generator, incidents_come_at_their_rate_and_some_are_late_or_retracted) {
  const match_settings settings{
      .tracking_hz = 0, .incidents_per_minute = 20, .late_incident_share = 0.5, .retracted_goal_share = 0.5};
  std::map<std::string, int> counts;
  std::map<std::uint64_t, millis> goal_stamps;
  millis previous_ms = 0;
  for (const overlay::event& event : generate(settings, 600'000, 1000)) {
    const util::json fields = util::json::parse(event.canonical);
    ++counts[fields["type"]];
    counts["backwards"] += event.time_ms < std::exchange(previous_ms, event.time_ms) ? 1 : 0;
    if (fields["type"] == "goal") {
      goal_stamps[event.seq] = event.time_ms;
    } else if (fields["type"] == "retract") {
      EXPECT_NEAR(static_cast<double>(event.time_ms - goal_stamps.at(fields["ref"])), 74'000, 54'020);
    }
  }
  EXPECT_NEAR(counts["goal"] + counts["card"], 200, 45);
  EXPECT_NEAR(counts["retract"], 45, 20);
  EXPECT_GT(counts["backwards"], 10);
}

TEST(match_generator, a_goal_can_be_asked_for_and_numbering_can_resume) {
  match_generator generator({.tracking_hz = 0, .incidents_per_minute = 0});
  generator.begin(500, kickoff_ms, 0);
  EXPECT_TRUE(generator.until(kickoff_ms + 1000).empty());
  generator.add_goal();
  const auto events = generator.until(kickoff_ms + 1100);
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0].seq, 500U);
  EXPECT_EQ(util::json::parse(events[0].canonical)["type"], "goal");
}

TEST(match_generator, a_catalogue_of_any_size_is_valid) {
  const model::catalogue choices = generate_catalogue({.languages = 1000, .stats = 1000, .sponsors = 1});
  EXPECT_EQ(overlay::parse_catalogue(overlay::catalogue_json(choices)).error, "");
  EXPECT_EQ(choices.stats_size(), 1000);
}

TEST(match_generator, synthetic_bytes_differ_by_number_and_keep_to_their_sizes) {
  const match_settings settings{.min_segment_bytes = 13, .max_segment_bytes = 99};
  std::set<std::string> seen;
  for (segment_number number = 0; number < 200; ++number) {
    const std::string bytes = synthetic_base(settings, number);
    EXPECT_TRUE(bytes.size() >= 13 && bytes.size() <= 99);
    EXPECT_EQ(bytes, synthetic_base(settings, number));
    EXPECT_TRUE(seen.insert(bytes).second);
  }
}

TEST(play, players_move_as_people_do_and_goals_go_in) {
  play_simulation pitch(3, 1);
  double run_m = 0;
  double longest_step_m = 0;
  int goals_in_the_net = 0;
  while (pitch.elapsed_ms() < 600'000) {
    const point before = pitch.position(7);
    for (const play_incident& incident : pitch.step()) {
      goals_in_the_net += incident.goal && std::abs(pitch.ball().real()) > half_length_m ? 1 : 0;
    }
    run_m += std::abs(pitch.position(7) - before);
    longest_step_m = std::max(longest_step_m, std::abs(pitch.position(7) - before));
  }
  EXPECT_NEAR(run_m, 1400, 600);
  EXPECT_LT(longest_step_m * 1000 / play_simulation::step_ms, 10);
  EXPECT_GT(goals_in_the_net, 0);
}

}  // namespace
}  // namespace touchline::publishing
