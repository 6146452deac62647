// What a follower of the game would notice: own goals, the colour of cards, shirt numbers, breaks and
// banners.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ctime>

#include "overlay/folded_match.h"
#include "overlay/input/event_content.h"
#include "overlay/match/timed_figures.h"

namespace touchline::overlay {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using util::json;

class football : public ::testing::Test, protected folded_match {
 protected:
  std::uint64_t report(std::string_view members, millis ago_ms = 0) { return add(now_ms - ago_ms, members); }
  void period(std::string_view name) { report(fmt::format(R"("type":"period","period":"{}")", name)); }
  std::uint64_t card(std::string_view player, std::string_view colour) {
    return report(fmt::format(R"("type":"card","team":"away","player":"{}","colour":"{}")", player, colour));
  }
  std::uint64_t kick(std::string_view team, bool scored) {
    return report(
        fmt::format(R"("type":"shootout_kick","team":"{}","player":"h9","scored":{})", team, scored));
  }
  std::uint64_t goal(std::string_view team, std::string_view player, millis ago_ms = 0) {
    return report(fmt::format(R"("type":"goal","team":"{}","player":"{}")", team, player), ago_ms);
  }
  void retract(std::uint64_t seq) { report(fmt::format(R"("type":"retract","ref":{})", seq)); }
  void track(std::string_view home_id, double home_x, std::string_view away_id, double away_x) {
    report(fmt::format(
        R"("type":"tracking","ball":{{"x":{1},"y":0}},"players":[)"
        R"({{"id":"{0}","team":"home","x":{1},"y":0}},{{"id":"{2}","team":"away","x":{3},"y":0}}])",
        home_id, home_x, away_id, away_x));
  }

  /// The descriptor of the next segment, which then lasts `duration_ms`.
  json next(std::uint16_t stats = 0, millis duration_ms = 2000) {
    sealed = seal_at(now_ms, sealed);
    now_ms += duration_ms;
    return json::parse(descriptors(info, sealed).of({.stats = stats}));
  }
  std::vector<std::string> banners(int segments, millis duration_ms = 2000) {
    std::vector<std::string> texts;
    texts.reserve(segments);
    for (int count = 0; count < segments; ++count) {
      texts.push_back(next(0, duration_ms).value("/banner/text"_json_pointer, ""));
    }
    return texts;
  }
  json figures_of(std::string_view stats) { return json::parse(layer(stats)); }

  model::match_info info = match_with(R"({"languages":["en"],"stats":["score","radar"],"sponsors":["a"],
      "players":{"9":"Somebody","away:9":"Kim","a4":"Bea"}})");
  millis now_ms = 1799100000000;
  model::seal sealed;
};

TEST_F(football, red_cards_are_counted_apart) {
  card("a1", "yellow");
  EXPECT_EQ(layer("score"), R"({"home":0,"away":0,"cards":{"home":0,"away":1}})");
  card("a1", "yellow");
  const std::uint64_t straight = card("a2", "red");
  EXPECT_EQ(figures_of("score")["red_cards"].dump(), R"({"home":0,"away":2})");
  card("a1", "red");
  EXPECT_EQ(figures_of("player:a1")["red_cards"], 1) << "one player is sent off once";
  retract(straight);
  report(R"("type":"card","team":"home")");
  EXPECT_EQ(layer("score"), R"({"home":0,"away":0,"cards":{"home":1,"away":3},)"
                            R"("red_cards":{"home":0,"away":1},"other_cards":{"home":1,"away":0}})");
}

TEST_F(football, a_caution_is_not_carried_into_the_shootout) {
  card("a1", "yellow");
  period("shootout");
  card("a1", "yellow");
  EXPECT_EQ(next()["events"][1]["text"], "Yellow card");
}

TEST_F(football, an_own_goal_counts_for_the_side_and_not_for_the_player) {
  track("h9", 0, "a4", 9);
  const std::uint64_t goal = report(R"("type":"goal","team":"home","player":"a4")");
  const json shown = next();
  EXPECT_EQ(shown["score"]["home"], 1);
  EXPECT_THAT(
      shown["events"][0].dump(),
      HasSubstr(R"("team":"home","player":"a4","player_name":"Bea","own_goal":true,"text":"Own goal")"));
  EXPECT_EQ(figures_of("player:a4")["goals"], 0);
  report(R"("type":"goal","team":"away","player":"a4")");
  retract(goal);
  EXPECT_EQ(figures_of("player:a4")["goals"], 1);
}

TEST_F(football, without_tracking_an_own_goal_is_declared_or_known_from_an_id_that_is_no_shirt_number) {
  card("a4", "yellow");
  card("9", "yellow");
  report(R"("type":"goal","team":"home","player":"a4")");
  report(R"("type":"goal","team":"home","player":9)");
  report(R"("type":"goal","team":"home","player":9,"ownGoal":true)");
  const json events = next()["events"];
  EXPECT_EQ(events[2]["text"], "Own goal");
  EXPECT_EQ(events[3]["text"], "Goal!");
  EXPECT_EQ(events[4]["text"], "Own goal");
  EXPECT_EQ(events[4]["player_name"], "Kim");
  EXPECT_THAT(parse_events(R"({"seq":1,"time":1,"type":"goal","team":"home","own_goal":"yes"})").error,
              HasSubstr("true or false"));
}

TEST_F(football, an_own_goal_stays_one_when_the_other_side_brings_on_that_number) {
  track("9", 0, "14", 20);
  goal("home", "14");
  now_ms += 1000;
  report(R"("type":"substitution","team":"home","off":9,"on":14)");
  track("14", 0, "14", 20);
  EXPECT_EQ(next()["events"][0]["text"], "Own goal");
}

TEST_F(football, a_retraction_with_its_goals_stamp_ends_the_check) {
  goal("home", "h9", 9000);
  report(R"("type":"var")", 5000);
  report(R"("type":"retract","ref":1)", 9000);
  EXPECT_FALSE(next().contains("var_text"));
}

TEST_F(football, a_goal_that_an_earlier_release_amended_to_a_miss_stays_one) {
  period("shootout");
  kick("home", false);
  match_state stored;
  stored.ParseFromString(folded.snapshot());
  stored.clear_periods();
  stored.mutable_kicks(0)->set_in_shootout(true);
  folded = match_tracker::restore(stored.SerializeAsString()).value();
  EXPECT_EQ(next()["shootout"].dump(), R"({"home":0,"away":0})");
}

TEST_F(football, both_sides_and_an_official_may_have_one_number) {
  for (const int step : {0, 1}) {
    now_ms += 1000;
    track("9", step, "9", 20 + (3 * step));
    report(R"("type":"tracking","players":[{"id":9,"team":"referee","x":40,"y":0}])");
  }
  report(R"("type":"goal","team":"away","player":9)");
  report(R"("type":"card","team":"home","player":9,"colour":"yellow")");
  EXPECT_EQ(layer("radar"), R"({"ball":[1.0,0.0],"home":{"9":[1.0,0.0]},"away":{"9":[23.0,0.0]}})");
  EXPECT_THAT(layer("player:away:9"), HasSubstr(R"({"id":"9","team":"away","at":[23.0,0.0],"metres":3,)"));
  EXPECT_THAT(layer("player:away:9"), HasSubstr(R"("goals":1,"cards":0)"));
  EXPECT_THAT(layer("player:home:9"), HasSubstr(R"("goals":0,"cards":1)"));
  const json events = next()["events"];
  EXPECT_EQ(events[0]["player_name"], "Kim");
  EXPECT_FALSE(events[1].contains("player_name")) << "the catalogue does not say which 9 is Somebody";
}

TEST_F(football, an_official_is_never_taken_for_the_player_with_his_number) {
  track("9", 0, "4", 20);
  for (int frame = 0; frame < 3; ++frame) {
    now_ms += 1000;
    report(
        R"("type":"tracking","players":[{"id":9,"team":"neutral","x":40,"y":0},{"id":9,"team":"home","x":0,"y":0}])");
  }
  EXPECT_EQ(figures_of("distance")["home"], 0);
}

TEST_F(football, a_retracted_card_says_nothing_of_its_players_side) {
  const auto card = [&](std::string_view team, std::string_view player) {
    report(fmt::format(R"("type":"card","team":"{}","player":"{}","colour":"yellow")", team, player));
  };
  card("away", "corrected");
  report(R"("type":"retract","ref":1)");
  card("home", "corrected");
  card("away", "replaced");
  card("home", "replaced");
  report(R"("type":"retract","ref":4)");
  card("away", "withdrawn");
  report(R"("type":"retract","ref":7)");
  for (const std::string player : {"corrected", "replaced", "withdrawn"}) {
    report(fmt::format(R"("type":"goal","team":"home","player":"{}")", player));
    EXPECT_FALSE(next()["events"].back().contains("own_goal")) << player;
    EXPECT_THAT(layer("player:" + player), HasSubstr(R"("team":"home")"));
  }
}

TEST_F(football, a_kick_off_that_is_reported_late_still_drops_a_longer_warm_up) {
  for (int second = 0; second <= 60; ++second) {
    now_ms += 1000;
    track("h9", second % 2, "a4", -20);
  }
  now_ms -= 6000;
  period("first_half");
  now_ms += 6000;
  EXPECT_EQ(figures_of("distance")["home"], 0);
}

TEST_F(football, choosing_banners_takes_time_in_proportion_to_the_new_incidents) {
  match_state state;
  for (std::uint64_t seq = 1; seq <= 200'000; ++seq) {
    state.add_incidents()->set_seq(seq);
  }
  const std::clock_t began = std::clock();
  state.ParseFromString(timed_figures(state.SerializeAsString(), 0, "", 0));
  EXPECT_LT((std::clock() - began) / CLOCKS_PER_SEC, 15) << "it takes a minute if each is compared with all";
  EXPECT_EQ(state.banners_size(), 12);
}

TEST_F(football, a_frame_with_one_player_in_two_places_is_refused) {
  EXPECT_THAT(parse_events(R"({"seq":1,"time":1,"type":"tracking","players":[)"
                           R"({"id":9,"team":"H","x":1,"y":1},{"id":"9","team":"home","x":2,"y":2}]})")
                  .error,
              HasSubstr(R"("9" twice)"));
}

std::string error_of_frame(const std::vector<std::pair<double, double>>& places) {
  json frame{{"seq", 1}, {"time", 1}, {"type", "tracking"}, {"players", json::array()}};
  for (const auto& [x, y] : places) {
    frame["players"].push_back({{"id", frame["players"].size()}, {"team", "home"}, {"x", x}, {"y", y}});
  }
  return parse_events(frame.dump()).error;
}

TEST_F(football, tracking_in_other_units_is_refused) {
  EXPECT_THAT(error_of_frame({{0.1, 0.5}, {0.3, 0.2}, {0.5, 1.02}, {0.9, -0.01}}), HasSubstr("fractions"));
  EXPECT_THAT(error_of_frame({{5, 34}, {30, 55}, {52, 34}, {75, 12}}), HasSubstr("from a corner"));
  EXPECT_THAT(error_of_frame({{5, 50}, {30, 85}, {50, 50}, {70, 15}}), HasSubstr("from a corner"));
}

TEST_F(football, a_glitch_among_sound_frames_keeps_its_place_and_moves_nobody) {
  const event_batch batch = parse_events(
      R"({"seq":1,"time":1,"type":"tracking","players":[{"id":"h9","x":1,"y":2}]})"
      "\n"
      R"({"seq":2,"time":2,"type":"tracking","players":[{"id":"h9","x":70,"y":2},{"id":"a4","x":3,"y":50}]})");
  ASSERT_EQ(batch.events.size(), 2U);
  EXPECT_THAT(batch.glitches.at(2), HasSubstr("line 2: the positions look measured from a corner"));
  EXPECT_NE(read_content(json::parse(batch.events[1].canonical)).error, "");
}

TEST_F(football, no_place_where_players_really_go_is_taken_for_other_units) {
  EXPECT_EQ(error_of_frame({{0, 0.2}, {-0.5, 0.7}, {-0.4, -0.8}}), "") << "a close view of the kick-off";
  EXPECT_EQ(error_of_frame({{0, 0}, {0, 0}, {0, 0}, {0, 0}, {0, 0}}), "") << "a tracker that has lost them";
  EXPECT_EQ(error_of_frame({{52, 34}, {55, 20}, {40, 38}, {58, 40}}), "") << "a celebration";
  EXPECT_EQ(error_of_frame({{40, 25}, {52, 34}, {64, 43}, {80, 55}}), "") << "a tunnel in the corner";
  EXPECT_EQ(error_of_frame({{-30, 0}, {70, 0}, {0, 60}, {9, 9}}), "") << "substitutes in the dressing rooms";
}

TEST_F(football, the_warm_up_and_the_break_add_to_no_total) {
  double x = 0;
  const auto run_for_two_seconds = [&] {
    for (int step = 0; step < 2; ++step) {
      now_ms += 1000;
      track("h9", x += 5, "a4", -20);
    }
  };
  run_for_two_seconds();
  period("first_half");
  EXPECT_EQ(layer("possession"), R"({"home":null,"away":null})");
  run_for_two_seconds();
  period("half_time");
  run_for_two_seconds();
  EXPECT_EQ(figures_of("distance")["home"], 10);
}

TEST_F(football, a_layer_says_when_its_tracking_is_not_live) {
  EXPECT_EQ(next(1)["tracking"], "none");
  track("h9", 0, "a4", 9);
  EXPECT_FALSE(next(1, 6000).contains("tracking"));
  const json stale = next(1);
  EXPECT_EQ(stale["tracking"], "stopped");
  EXPECT_EQ(stale["tracking_text"], "No live data");
  EXPECT_FALSE(next(0).contains("tracking")) << "the score needs none";
}

TEST_F(football, the_shootout_has_its_takers_and_misses) {
  kick("home", true);
  kick("away", false);
  retract(kick("home", false));
  const json shown = next();
  EXPECT_EQ(shown["shootout_kicks"].dump(), R"({"home":[true],"away":[false]})");
  EXPECT_EQ(shown["kicks"].size(), 2U);
  EXPECT_THAT(shown["kicks"][1].dump(), HasSubstr(R"("player":"h9","scored":false,"text":"Missed")"));
}

TEST_F(football, a_goal_in_the_shootout_is_a_scored_kick) {
  period("shootout");
  goal("away", "a4", 90'000);  // of extra time, and reported late
  now_ms += 60'000;
  goal("home", "h9");
  retract(goal("away", "a4"));
  period("full_time");
  folded = match_tracker::restore(folded.snapshot()).value();
  goal("home", "h7", 1000);
  const json shown = next();
  EXPECT_EQ(shown["score"].dump(), R"({"home":0,"away":1})");
  EXPECT_EQ(shown.value("shootout", json()).dump(), R"({"home":2,"away":0})");
  EXPECT_EQ(figures_of("player:h9")["goals"], 0);
}

struct after_extra_time : football {
  after_extra_time() {
    period("extra_second");
    now_ms += 600'000;
    home_goal = goal("home", "h9");
    away_goal = goal("away", "a4");
    now_ms += 300'000;
    period("full_time");
    whistle_ms = now_ms;
    now_ms += 300'000;
  }
  /// As "1-1", or "1-1 (4-3)".
  std::string result() {
    folded = match_tracker::restore(folded.snapshot()).value();
    const json shown = next();
    const auto text = [](const json& score) {
      return fmt::format("{}-{}", score["home"].dump(), score["away"].dump());
    };
    return text(shown["score"]) + (shown.contains("shootout") ? " (" + text(shown["shootout"]) + ")" : "");
  }

  std::uint64_t home_goal = 0;
  std::uint64_t away_goal = 0;
  millis whistle_ms = 0;
};

TEST_F(after_extra_time, goals_are_kicks_although_nobody_sends_shootout) {
  goal("home", "h9");
  goal("away", "a4");
  EXPECT_EQ(result(), "1-1 (1-1)");
  retract(goal("home", "h7"));
  const std::uint64_t winner = goal("home", "h7");
  period("full_time");
  report(fmt::format(R"("type":"goal","team":"home","player":"h8","amends":{})", winner));
  EXPECT_EQ(result(), "1-1 (2-1)");
  EXPECT_EQ(figures_of("player:h9")["goals"], 1);
}

TEST_F(after_extra_time, a_miss_shows_that_a_goal_was_a_kick) {
  goal("home", "h9");
  kick("away", false);
  EXPECT_EQ(result(), "1-1 (1-0)");
}

TEST_F(after_extra_time, corrections_and_late_reports_are_no_shootout) {
  goal("home", "h2", 400'000);
  goal("away", "a2", 350'000);
  EXPECT_EQ(result(), "2-2");
  for (const auto& [seq, team] : {std::pair(home_goal, "home"), std::pair(away_goal, "away")}) {
    report(fmt::format(R"("type":"goal","team":"{}","player":"x","amends":{})", team, seq));
  }
  EXPECT_EQ(result(), "2-2");
  retract(home_goal);
  report(fmt::format(R"("type":"deleted","amends":{})", away_goal));
  goal("home", "h7");
  goal("away", "a7");
  EXPECT_EQ(result(), "2-2");
  goal("home", "h5");
  EXPECT_EQ(result(), "3-2") << "a winner that was missed, and is entered by hand";
}

TEST_F(after_extra_time, a_feed_that_reports_scored_kicks_as_such_keeps_its_late_goals) {
  retract(home_goal);
  goal("home", "h4");
  kick("home", true);
  kick("away", false);
  EXPECT_EQ(result(), "1-1 (1-0)");
}

TEST_F(after_extra_time, an_amended_goal_stays_in_the_score_once_the_kicks_have_begun) {
  report(fmt::format(R"("type":"goal","team":"home","player":"h4","amends":{})", home_goal));
  goal("home", "h9");
  goal("away", "a4");
  EXPECT_EQ(result(), "1-1 (1-1)");
}

TEST_F(after_extra_time, so_does_one_that_was_reported_after_the_whistle) {
  const std::uint64_t late = goal("home", "h2", 400'000);
  goal("home", "h9");
  goal("away", "a4");
  report(fmt::format(R"("type":"goal","team":"home","player":"h4","amends":{})", late));
  EXPECT_EQ(result(), "2-1 (1-1)");
  report(fmt::format(R"("type":"goal","team":"home","player":"h5","amends":{})", late));
  EXPECT_EQ(result(), "2-1 (1-1)");
}

TEST_F(after_extra_time, and_one_that_was_deleted_and_put_back) {
  report(fmt::format(R"("type":"deleted","amends":{})", home_goal));
  report(fmt::format(R"("type":"goal","team":"home","player":"h4","amends":{})", home_goal));
  goal("home", "h9");
  goal("away", "a4");
  EXPECT_EQ(result(), "1-1 (1-1)");
}

TEST_F(after_extra_time, kicks_before_a_late_shootout_stay_kicks_when_others_follow_it) {
  goal("home", "h9");
  goal("away", "a4");
  now_ms += 1000;
  period("shootout");
  kick("home", false);
  kick("away", true);
  EXPECT_EQ(result(), "1-1 (1-2)");
}

TEST_F(after_extra_time, known_issue_a_retraction_that_comes_late_puts_off_the_shootout_by_a_kick) {
  report(fmt::format(R"("type":"retract","ref":{})", home_goal), 400'000);
  goal("home", "h9");
  goal("away", "a4");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result(), "0-1 (1-1)"), "1-2");
}

TEST_F(after_extra_time, an_amended_kick_stays_one_although_it_was_reported_before_the_whistle) {
  period("extra_second");
  now_ms += 300'000;
  const std::uint64_t first = goal("home", "h9");
  goal("away", "a4");
  report(R"("type":"period","period":"full_time")", 60'000);
  report(fmt::format(R"("type":"goal","team":"home","player":"h4","amends":{})", first));
  EXPECT_EQ(result(), "1-1 (1-1)");
}

TEST_F(after_extra_time, one_kick_that_is_mended_by_hand_leaves_the_others_in_the_shootout) {
  goal("home", "h9");
  const std::uint64_t miss = kick("away", false);
  goal("home", "h7");
  report(fmt::format(R"("type":"shootout_kick","team":"away","scored":true,"amends":{})", miss));
  EXPECT_EQ(result(), "1-1 (2-1)");
}

TEST_F(after_extra_time, a_whistle_that_came_too_soon_is_undone_by_the_next_period) {
  goal("home", "h9");
  goal("away", "a4");
  add(whistle_ms + 1, R"("type":"period","period":"extra_second")");
  EXPECT_EQ(result(), "2-2");
}

TEST_F(after_extra_time, the_first_kick_never_joins_the_score) {
  goal("home", "h9");
  EXPECT_EQ(result(), "1-1 (1-0)");
  report(R"("type":"period","period":"shootout")", 60'000);
  EXPECT_EQ(result(), "1-1 (1-0)");
}

TEST_F(after_extra_time, no_shootout_ends_after_one_kick_so_that_was_a_winner_with_a_late_stamp) {
  goal("home", "h9");
  match_state at_the_end;
  at_the_end.ParseFromString(folded.result());
  EXPECT_EQ(at_the_end.home().goals(), 2);
  EXPECT_FALSE(at_the_end.has_shootout());
  period("full_time");
  EXPECT_EQ(result(), "2-1");
}

TEST_F(football, goals_after_the_ninety_minutes_are_not_taken_for_kicks) {
  period("second_half");
  period("full_time");
  goal("home", "h9");
  goal("home", "h7");
  EXPECT_EQ(next()["score"]["home"], 2) << "the feed may not name the periods of extra time";
}

/// Numbered events name no source, so two goals of one player within a minute are the same events.
TEST_F(football, known_issue_a_goal_that_is_sent_by_hand_into_a_numbered_feed_counts_twice) {
  goal("home", "h9");
  goal("home", "h9", 55'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(next()["score"]["home"], 1), "");
}

/// These are the same events as twelve minutes of added time.
TEST_F(football, known_issue_the_clock_runs_through_a_break_that_no_event_marks) {
  period("second_half");
  now_ms += 57 * 60'000;
  const json in_the_break = next().at("clock_s");
  now_ms += 60'000;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(next().at("clock_s"), in_the_break), "");
}

TEST_F(football, a_shootout_that_is_reported_behind_its_first_kicks_takes_them_from_the_score) {
  goal("home", "h9", 300'000);
  const std::uint64_t retaken = goal("home", "h9", 20'000);
  kick("away", false);
  report(R"("type":"period","period":"shootout")", 30'000);
  const json shown = next();
  EXPECT_EQ(shown["score"].dump(), R"({"home":1,"away":0})");
  EXPECT_EQ(shown["shootout_kicks"].dump(), R"({"home":[true],"away":[false]})");
  retract(retaken);
  EXPECT_EQ(next()["shootout"].dump(), R"({"home":0,"away":0})");
}

TEST_F(football, a_card_just_after_a_goal_has_its_turn) {
  report(R"("type":"goal","team":"home")", 1000);
  card("a4", "red");
  EXPECT_THAT(banners(10), ElementsAre("Goal!", "Goal!", "Goal!", "Red card", "Red card", "Red card",
                                       "Red card", "Red card", "Red card", ""));
}

TEST_F(football, a_goal_goes_first_and_every_substitution_follows_however_long_segments_are) {
  for (const char* player : {"h1", "h2"}) {
    report(fmt::format(R"("type":"substitution","team":"home","off":"{0}","on":"{0}0")", player));
  }
  report(R"("type":"goal","team":"home")");
  EXPECT_THAT(banners(4, 20'000), ElementsAre("Goal!", "Substitution", "Substitution", ""));
}

TEST_F(football, a_late_report_has_a_banner_unless_it_is_old_news) {
  report(R"("type":"card","team":"home","colour":"red")", 600'000);
  report(R"("type":"card","team":"home","colour":"yellow")", 40'000);
  EXPECT_THAT(banners(3, 6000), ElementsAre("Yellow card", "Yellow card", ""));
  period("half_time");
  report(R"("type":"card","team":"home","colour":"red")", 40'000);
  EXPECT_THAT(banners(1), ElementsAre(""));
}

TEST_F(football, a_retraction_takes_the_banner_from_what_it_cancels) {
  const std::uint64_t goal = report(R"("type":"goal","team":"home")");
  next();
  retract(goal);
  EXPECT_THAT(banners(2, 12'000), ElementsAre("Goal disallowed", ""));
}

TEST_F(football, a_banner_changes_with_the_events_that_it_rests_on) {
  const std::uint64_t first = card("a4", "yellow");
  banners(7);
  card("a4", "yellow");
  EXPECT_THAT(banners(1), ElementsAre("Second yellow card"));
  report(fmt::format(R"("type":"deleted","amends":{})", first));
  EXPECT_THAT(banners(1), ElementsAre("Yellow card"));
}

TEST_F(football, a_corrected_goal_is_never_called_disallowed) {
  std::uint64_t standing = goal("home", "h9");
  for (const bool retracted_first : {true, false}) {
    banners(50);
    const std::uint64_t wrong = standing;
    if (retracted_first) {
      retract(wrong);
    }
    standing = goal("home", "h7");
    if (!retracted_first) {
      retract(wrong);
    }
    EXPECT_EQ(next()["banner"]["player"], "h7");
    sealed.set_figures(banner_queue(sealed.figures()));
    EXPECT_THAT(banners(2, 10'000), ElementsAre("Goal!", ""));
    EXPECT_THAT(next()["events"].dump(), AllOf(HasSubstr("Correction"), Not(HasSubstr("disallowed"))));
  }
  retract(standing);
  EXPECT_THAT(banners(1), ElementsAre("Goal disallowed"));
}

TEST_F(football, a_corrected_goal_is_not_disallowed_at_an_edge_that_knows_nothing_of_replacing) {
  const std::uint64_t wrong = goal("home", "h9");
  next();
  retract(wrong);
  goal("home", "h7");
  const json shown = next();
  match_state figures;
  ASSERT_TRUE(figures.ParseFromString(sealed.figures()));
  std::ranges::for_each(*figures.mutable_incidents(), &incident::clear_replaced);
  sealed.set_figures(figures.SerializeAsString());
  EXPECT_EQ(json::parse(descriptors(info, sealed).of({})), shown);
}

TEST_F(football, a_goal_that_a_backlog_disallows_is_not_corrected_by_a_later_one) {
  retract(goal("home", "h9"));
  now_ms += 600'000;
  goal("home", "h7");
  EXPECT_EQ(next()["events"][1]["text"], "Goal disallowed");
}

TEST_F(football, only_a_new_change_of_score_cuts_a_turn_short) {
  const std::uint64_t wrong = goal("home", "h9");
  next();
  retract(wrong);
  goal("away", "a4");
  EXPECT_THAT(banners(4), ElementsAre("Goal disallowed", "Goal disallowed", "Goal disallowed", "Goal!"));
}

}  // namespace
}  // namespace touchline::overlay
