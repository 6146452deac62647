#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "overlay/folded_match.h"

namespace touchline::overlay {
namespace {

std::string player(std::string_view id, double x, double y = 0) {
  return fmt::format(R"({{"id":"{}","team":"{}","x":{},"y":{}}})", id, id[0] == 'h' ? "home" : "away", x, y);
}

std::string frame(const std::vector<std::string>& players, std::optional<double> ball_x = std::nullopt) {
  return fmt::format(R"("type":"tracking","players":[{}]{})", fmt::join(players, ","),
                     ball_x ? fmt::format(R"(,"ball":{{"x":{},"y":0}})", *ball_x) : "");
}

std::string metres_run(const folded_match& match) {
  return util::json::parse(match.layer("player:h9"))["metres"].dump();
}

double top_kmh(const folded_match& match) {
  return util::json::parse(match.layer("player:h9"))["top_kmh"].get<double>();
}

TEST(layers, say_so_when_there_is_no_tracking) {
  const folded_match match;
  EXPECT_EQ(match.layer("none"), "{}");
  EXPECT_EQ(match.layer("possession"), R"({"home":null,"away":null})");
  EXPECT_EQ(match.layer("distance"), R"({"home":0,"away":0,"leaders":[]})");
  EXPECT_EQ(match.layer("speed"), R"({"leaders":[]})");
  EXPECT_EQ(match.layer("radar"), R"({"ball":null,"home":{},"away":{}})");
  EXPECT_EQ(match.layer("player:h9"),
            R"({"id":"h9","team":null,"at":null,"metres":0,"kmh":null,"top_kmh":0.0,"goals":0,"cards":0})");
}

TEST(layers, a_steady_run_gives_its_distance_and_speed) {
  folded_match match;
  for (int step = 0; step <= 100; ++step) {
    match.add(step * 100, frame({player("h9", step * 0.3, step * 0.4), player("a4", step * -0.1)}));
  }
  EXPECT_EQ(match.layer("distance"),
            R"({"home":50,"away":10,"leaders":[{"id":"h9","team":"home","metres":50},)"
            R"({"id":"a4","team":"away","metres":10}]})");
  const util::json fastest = util::json::parse(match.layer("speed"))["leaders"][0];
  EXPECT_EQ(fastest["id"], "h9");
  EXPECT_NEAR(fastest["kmh"].get<double>(), 18, 0.15);
}

TEST(layers, possession_stays_with_a_side_through_a_pass_and_stops_without_a_ball) {
  folded_match match;
  const std::vector players{player("h9", 0), player("h7", 20), player("a4", 40)};
  millis time_ms = 0;
  for (const std::optional<double> ball_x :
       std::initializer_list<std::optional<double>>{0.5, 10, 20, 39, std::nullopt, std::nullopt, 39}) {
    match.add(time_ms += 1000, frame(players, ball_x));
  }
  EXPECT_EQ(match.layer("possession"), R"({"home":75,"away":25})");
}

TEST(layers, a_missing_player_leaves_the_radar_and_is_credited_on_return) {
  folded_match match;
  match.add(0, frame({player("h9", 0), player("a4", -0.04, 3.26)}, 1));
  match.add(1000, frame({player("a4", -0.04, 3.26)}));
  EXPECT_EQ(match.layer("radar"), R"({"ball":null,"home":{},"away":{"a4":[0.0,3.3]}})");
  match.add(2000, frame({player("h9", 8)}));
  EXPECT_EQ(metres_run(match), "8");
}

TEST(layers, a_tied_stamp_adds_to_the_frame_and_an_older_one_is_dropped) {
  folded_match match;
  match.add(1000, frame({player("h9", 1)}, 5));
  match.add(1000, frame({player("h9", 2), player("a4", 3)}));
  match.add(900, frame({player("h9", 40)}, 40));
  EXPECT_EQ(match.layer("radar"), R"({"ball":[5.0,0.0],"home":{"h9":[2.0,0.0]},"away":{"a4":[3.0,0.0]}})");
  EXPECT_EQ(metres_run(match), "0");
}

TEST(layers, half_time_and_a_reset_clock_are_not_runs) {
  folded_match match;
  match.add(100'000, frame({player("h9", 40)}));
  match.add(1'000'000, frame({player("h9", -40)}));
  match.add(0, frame({player("h9", 0)}));
  match.add(1000, frame({player("h9", 3)}));
  EXPECT_EQ(metres_run(match), "3");
}

TEST(layers, a_jump_in_the_tracking_is_no_run) {
  folded_match match;
  match.add(0, frame({player("h9", -50)}));
  match.add(400, frame({player("h9", 50)}));
  EXPECT_EQ(metres_run(match), "0");
  EXPECT_EQ(top_kmh(match), 0.0);
}

TEST(layers, a_player_whom_the_tracker_slides_aside_keeps_his_pace) {
  for (const int period_ms : {20, 40, 100, 500, 1000}) {
    folded_match match;
    for (int time_ms = 0; time_ms <= 20'000; time_ms += period_ms) {
      const double seconds = time_ms / 1000.0;
      match.add(time_ms, frame({player("h9", 3 * seconds - 30, 20 * std::clamp(seconds - 10, 0.0, 1.0))}));
    }
    EXPECT_NEAR(std::stoi(metres_run(match)), 60, 1) << period_ms;
    EXPECT_NEAR(top_kmh(match), 10.8, 0.5) << period_ms;
  }
}

TEST(layers, top_speed_is_that_of_the_best_second_through_jitter) {
  std::mt19937 dice(1);
  std::uniform_real_distribution<double> jitter_m(-0.12, 0.12);
  folded_match match;
  double x = -40;
  for (int time_ms = 0; time_ms <= 12'000; time_ms += 40) {
    x += (time_ms > 5000 && time_ms <= 7000 ? 9 : 3) * 0.04;
    match.add(time_ms, frame({player("h9", x + jitter_m(dice))}));
  }
  EXPECT_NEAR(top_kmh(match), 32.4, 1);
}

TEST(layers, a_sprint_in_a_break_is_no_top_speed) {
  for (const char* before : {R"("type":"corner")", R"("type":"period","period":"half_time")"}) {
    folded_match match;
    match.add(0, before);
    for (int step = 0; step <= 40; ++step) {
      match.add(step * 100, frame({player("h9", 0.9 * std::min(step, 20))}));
      if (step == 20) {
        match.add(2000, R"("type":"period","period":"first_half")");
      }
    }
    EXPECT_EQ(top_kmh(match), 0.0) << before;
  }
}

TEST(layers, ids_that_keep_changing_do_not_grow_the_state) {
  folded_match match;
  for (int step = 0; step < 2000; ++step) {
    match.add(step * 100, frame({player("h9", 0), player(fmt::format("a{}", step), 1)}));
  }
  EXPECT_LT(match.folded.snapshot().size(), 4096U);
  EXPECT_EQ(match.layer("radar"), R"({"ball":null,"home":{"h9":[0.0,0.0]},"away":{"a1999":[1.0,0.0]}})");
}

}  // namespace
}  // namespace touchline::overlay
