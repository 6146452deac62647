// Teams, names, the clock, substitutions, second yellow cards and the shoot-out, as descriptors show them.
#include <gmock/gmock.h>

#include "overlay/folded_match.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr millis segment_ms = 1799100002000;
constexpr millis minute_ms = 60'000;

json shown(const folded_match& match) {
  const model::match_info info = match_with(R"({"languages":["es"],"stats":["player:h9"],"sponsors":["a"],
      "teams":{"home":{"name":"Lions","short":"LIO","colour":"#c8102e"}},"players":{"h9":"Ana","h14":"Bea"}})");
  return json::parse(descriptors(info, match.seal()).of({}));
}

std::string period(std::string_view name) {
  return fmt::format(R"("type":"period","period":"{}")", name);
}

std::string retraction_of(std::uint64_t seq) {
  return fmt::format(R"("type":"retract","ref":{})", seq);
}

TEST(match_day, teams_and_players_have_their_names) {
  folded_match match;
  match.add(1, R"("type":"goal","team":"home","player":"h9")");
  match.add(2, R"("type":"goal","team":"away","player":"a4")");
  const json descriptor = shown(match);
  EXPECT_EQ(descriptor["teams"].dump(), R"({"home":{"name":"Lions","short":"LIO","colour":"#c8102e"}})");
  EXPECT_EQ(descriptor["events"][0]["player_name"], "Ana");
  EXPECT_FALSE(descriptor["events"][1].contains("player_name"));
  EXPECT_EQ(descriptor["layer"]["name"], "Ana");
  for (const char* absent : {"period", "clock_s", "shootout", "substitutions"}) {
    EXPECT_FALSE(descriptor.contains(absent)) << absent;
  }
}

TEST(match_day, the_clock_runs_in_play_and_stands_in_a_break) {
  folded_match match;
  match.add(segment_ms - 70 * minute_ms, period("first_half"));
  EXPECT_EQ(shown(match)["clock_s"], 70 * 60);
  match.add(segment_ms - 23 * minute_ms, period("half_time"));
  EXPECT_EQ(shown(match)["clock_s"], 47 * 60);
  EXPECT_EQ(shown(match)["period_text"], "Descanso");
  match.add(segment_ms - 8 * minute_ms - 999, period("second_half"));
  EXPECT_EQ(shown(match)["period"], "second_half");
  EXPECT_EQ(shown(match)["clock_s"], 53 * 60);
  match.add(segment_ms - minute_ms, period("extra_second"));
  EXPECT_EQ(shown(match)["clock_s"], 106 * 60);
}

TEST(match_day, kicks_count_apart_from_the_score_and_can_be_retracted) {
  folded_match match;
  const auto kick = [&](std::string_view team, bool scored) {
    return match.add(
        1, fmt::format(R"("type":"shootout_kick","team":"{}","player":"h9","scored":{})", team, scored));
  };
  kick("away", false);
  EXPECT_EQ(shown(match)["shootout"].dump(), R"({"home":0,"away":0})");
  kick("home", true);
  match.add(1, retraction_of(kick("away", true)));
  match.folded = match_tracker::restore(match.folded.snapshot()).value();
  kick("home", true);
  const json descriptor = shown(match);
  EXPECT_EQ(descriptor["shootout"].dump(), R"({"home":2,"away":0})");
  EXPECT_EQ(descriptor["score"].dump(), R"({"home":0,"away":0})");
  EXPECT_EQ(descriptor["layer"]["goals"], 0);
  EXPECT_EQ(descriptor["layer"]["cards"], 0);
}

TEST(match_day, substitutions_are_listed_apart_from_goals_and_cards) {
  folded_match match;
  match.add(5, R"("type":"substitution","team":"home","off":"h9","on":"h14")");
  EXPECT_EQ(shown(match)["events"].size(), 0U);
  EXPECT_EQ(shown(match)["substitutions"].dump(),
            R"([{"seq":1,"time":5,"type":"substitution","team":"home","off":"h9","off_name":"Ana",)"
            R"("on":"h14","on_name":"Bea","text":"Cambio"}])");
  match.add(6, retraction_of(1));
  EXPECT_FALSE(shown(match).contains("substitutions"));
}

TEST(match_day, a_second_yellow_card_stands_only_while_the_first_does) {
  folded_match match;
  match.add(1, R"("type":"card","team":"home","player":9,"colour":"yellow")");
  match.add(2, R"("type":"card","team":"away","player":9,"colour":"yellow")");
  match.add(3, R"("type":"card","team":"home","player":9,"colour":"yellow")");
  EXPECT_EQ(shown(match)["events"][1]["text"], "Tarjeta amarilla");
  EXPECT_EQ(shown(match)["events"][2]["text"], "Segunda amarilla");
  EXPECT_EQ(shown(match)["events"][2]["second_yellow"], true);
  match.add(4, retraction_of(1));
  EXPECT_FALSE(shown(match)["events"][2].contains("second_yellow"));
}

TEST(match_day, a_second_yellow_card_goes_when_the_first_is_amended_to_another_player) {
  folded_match match;
  match.add(1, R"("type":"card","team":"home","player":9,"colour":"yellow")");
  match.add(2, R"("type":"card","team":"home","player":9,"colour":"yellow")");
  ASSERT_NE(shown(match).dump().find("Segunda amarilla"), std::string::npos);
  match.add(1, R"("type":"card","team":"home","player":8,"colour":"yellow","amends":1)");
  EXPECT_EQ(shown(match).dump().find("Segunda amarilla"), std::string::npos);
}

// a79dc75 stored these as they are, and showed what is expected here.
TEST(match_day, events_stored_by_a79dc75_keep_their_meaning) {
  folded_match match;
  for (const char* stored :
       {R"({"team":"home","type":"Goal"})", R"({"color":"red","team":"away","type":"card"})",
        R"({"colour":"Yellow","team":"away","type":"card"})",
        R"({"in":"h14","out":"h9","team":"home","type":"substitution"})"}) {
    match.folded.apply({match.folded.feed_seq() + 1, 7, stored});
  }
  const json descriptor = shown(match);
  EXPECT_EQ(descriptor["score"]["home"], 0);
  EXPECT_FALSE(descriptor.contains("substitutions"));
  EXPECT_EQ(descriptor["events"].dump(),
            R"([{"seq":2,"time":7,"type":"card","team":"away","text":"Tarjeta"},)"
            R"({"seq":3,"time":7,"type":"card","team":"away","colour":"Yellow","text":"Tarjeta"}])");
}

}  // namespace
}  // namespace touchline::overlay
