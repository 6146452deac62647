// Packages from the operator's JSON to the totals, with the origins' planning and the edges' draws.
#include "packages/steering.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "overlay/input/catalogue.h"
#include "overlay/input/packages.h"
#include "overlay/input/sponsors.h"
#include "packages/goal_audience.h"
#include "packages/met_goals.h"
#include "packages/rotation.h"

namespace touchline::packages {
namespace {

using ::testing::HasSubstr;

enum : std::uint8_t { zest, bet, house, package };
constexpr country_code britain{{'G', 'B'}};

model::catalogue three_sponsors() {
  return overlay::parse_catalogue(
             R"({"languages":["en"],"stats":["none"],"sponsors":["zest","bet","house"]})")
      .choices;
}

struct viewer {
  session_claims session;
  country_code country;
  last_turn turn;
  std::vector<std::uint16_t> seen;

  [[nodiscard]] auto segments_of(std::uint16_t sponsor) const { return std::ranges::count(seen, sponsor); }
};

class sold_match {
 public:
  explicit sold_match(std::string_view terms, std::uint64_t seed = 1) : random_(seed) {
    state.mutable_rotation()->set_package(package);
    put(terms);
  }

  void put(std::string_view terms) { ASSERT_EQ(overlay::put_package(choices_, "all", terms).error, ""); }

  viewer& join(int count = 1, country_code country = {}) {
    for (; count > 0; --count) {
      viewers.push_back(
          {{.session = {.random = random_()}, .first_receipt = next(), .located = country}, country});
    }
    return viewers.back();
  }

  session_claims join_replay(std::uint64_t total_of_zest) {
    note_goals_met_in_replay(choices_, std::array{total_of_zest});
    return {.session = {.random = random_()}, .joined = joined_replay(choices_)};
  }

  void play(int segments, const std::vector<std::string>& news = {}) {
    for (; segments > 0; --segments) {
      seal(news);
    }
  }

  [[nodiscard]] double total(std::uint16_t sponsor) const {
    return static_cast<double>(totals_.back().at(sponsor));
  }

  /// In how many of the segments so far a session that went back to the start would be shown the sponsor.
  [[nodiscard]] int on_going_back(const session_claims& session, std::uint16_t sponsor) const {
    int segments = 0;
    last_turn turn;
    for (segment_number number = 0; number < next(); ++number) {
      segments += sponsor_shown(state.rotation(), choices_, session, {}, number, turn) == sponsor ? 1 : 0;
    }
    return segments;
  }

  [[nodiscard]] millis time_of(const viewer& shown, std::uint16_t sponsor) const {
    millis sum_ms = 0;
    for (segment_number index = 0; index < shown.seen.size(); ++index) {
      sum_ms += shown.seen[index] == sponsor ? length_ms(shown.session.first_receipt + index) : 0;
    }
    return sum_ms;
  }

  steered_rotation state;
  std::vector<viewer> viewers;
  std::uint64_t others_a_viewer = 0;  // who are like it, but send no receipts
  segment_number receipts_after = 2;  // segments
  bool totals_silent = false;
  bool census_trails = false;  // by a segment, as a real cluster's does
  bool in_break = false;
  bool in_parts = false;    // so a segment's length is not known when it is planned
  bool asks_early = false;  // for the segment after the next, which the newest seal does not cover
  std::function<millis(segment_number)> length_ms = [](segment_number) { return segment_period_ms; };

 private:
  [[nodiscard]] segment_number next() const { return totals_.size() - 1; }

  void take_census() {
    if (const std::pair now(viewers.size(), state.rotation().entries_size());
        std::exchange(counted_, now) == now) {
      return;
    }
    read_.audiences.clear();
    for (const viewer& each : viewers) {
      count_viewer(state.rotation(), choices_, each.session, each.country, read_.audiences);
    }
    for (auto& [goal, count] : read_.audiences) {
      count *= 1 + others_a_viewer;
    }
  }

  void seal(const std::vector<std::string>& news) {
    const segment_number number = next();
    const millis now_ms = std::exchange(played_ms_, played_ms_ + length_ms(number));
    std::vector<millis> recent;
    for (segment_number back = 0; back <= std::min(number, 4U); ++back) {
      recent.push_back(length_ms(number - back));
    }
    std::ranges::sort(recent);
    if (!totals_silent) {
      read_.by_sponsor = totals_[number - std::min(number, receipts_after + 1)];
      read_.as_of_ms = now_ms - segment_period_ms;
    }
    if (!census_trails) {
      take_census();
    }
    read_.audiences[{package, in_ads}] =
        std::exchange(was_in_break_, in_break) ? read_.audiences[{package, no_sponsor}] : 0;
    const model::rotation before = state.rotation();
    steer(state, *overlay::find_package(choices_, package),
          {number, usual_ms(recent), now_ms, now_ms, news, read_,
           in_parts ? usual_ms(recent) : length_ms(number)});
    if (census_trails) {
      take_census();
    }
    note_met_goals(choices_, state, *overlay::find_package(choices_, package), number);
    std::vector<std::uint64_t> sums = totals_.back();
    for (viewer& each : viewers) {
      const auto shown =
          sponsor_shown(state.rotation(), choices_, each.session, each.country, number, each.turn);
      each.seen.push_back(shown);
      if (asks_early) {
        sponsor_shown(before, choices_, each.session, each.country, number + 1, each.turn);
      }
      if (shown != no_sponsor && !in_break) {
        ++sums.at(shown);
      }
    }
    totals_.push_back(sums);
    if (number > 0 && !viewers.empty() && state.rotation().stages(0).first_turn() == 0 &&
        played_ms_ == next() * segment_period_ms) {
      const viewer& moved = viewers[number % viewers.size()];
      last_turn unknown;
      ASSERT_EQ(sponsor_shown(before, choices_, moved.session, moved.country, number, unknown),
                moved.seen.back())
          << "another edge, with only the seal before";
    }
  }

  model::catalogue choices_ = three_sponsors();
  std::mt19937_64 random_;
  std::vector<std::vector<std::uint64_t>> totals_{{0, 0, 0}};  // before each segment
  delivery_so_far read_;
  millis played_ms_ = 0;
  bool was_in_break_ = false;
  std::pair<std::size_t, int> counted_;  // viewers and entries, at the last census
};

TEST(packages, turns_are_whole_and_follow_the_weights_for_each_viewer) {
  sold_match match(R"({"rotate_s":30,"sponsors":[{"sponsor":"zest","weight":2},{"sponsor":"house"}]})");
  match.join(100);
  match.play(900);
  EXPECT_EQ(match.state.rotation().stages_size(), 1);
  for (const viewer& each : match.viewers) {
    EXPECT_NEAR(each.segments_of(zest), 600, 30);
    for (std::size_t number = 0; number < each.seen.size(); ++number) {
      ASSERT_EQ(each.seen[number], each.seen[number / 15 * 15]);
    }
  }
}

TEST(packages, a_cap_leaves_the_other_sponsors_their_weights) {
  sold_match match(R"({"rotate_s":2,"sponsors":[{"sponsor":"zest","weight":2},{"sponsor":"house"},
      {"sponsor":"bet","weight":3,"cap_s":4}]})");
  match.join(5000);
  match.play(8);
  EXPECT_NEAR(match.total(zest) / match.total(house), 2, 0.05);
}

TEST(packages, keep_to_the_token_and_to_countries) {
  sold_match match(R"({"rotate_s":2,"sponsors":[{"sponsor":"zest"},{"sponsor":"bet","countries":["gb"]}]})");
  match.join(1, britain);
  match.join();
  match.join(1, britain).session.sponsors.add("zest");
  match.join().session.sponsors.add("bet");
  match.join(1, britain).session.sponsors.add("all");
  match.play(100);
  EXPECT_NEAR(match.viewers[0].segments_of(bet), 50, 2);
  EXPECT_EQ(match.viewers[1].segments_of(zest), 100);
  EXPECT_EQ(match.viewers[2].segments_of(zest), 100);
  EXPECT_EQ(match.viewers[3].segments_of(no_sponsor), 100);
  EXPECT_NEAR(match.viewers[4].segments_of(bet), 50, 2);
}

TEST(packages, a_cap_counts_from_each_join_through_steering_moments_and_edits) {
  sold_match match(R"({"rotate_s":10,"sponsors":[{"sponsor":"house"}]})");
  match.join(20);
  match.play(50);
  for (int round = 0; round < 40; ++round) {
    match.put(util::dump({{"rotate_s", 6 + (round % 5)},
                          {"goals_by_s", 3000},
                          {"sponsors",
                           {{{"sponsor", "zest"}, {"cap_s", 60}, {"weight", 1 + (round % 3)}},
                            {{"sponsor", "bet"}, {"goal", 20'000}},
                            {{"sponsor", "house"}}}},
                          {"moments", {{{"sponsor", "zest"}, {"after", "goal"}}}}}));
    match.play(7);
    match.join(3);
    match.play(1, {round % 9 == 0 ? "goal" : "card"});
    match.play(11);
  }
  match.play(200);
  for (const viewer& each : match.viewers) {
    EXPECT_THAT(each.segments_of(zest), ::testing::AllOf(::testing::Le(30), ::testing::Gt(25)));
  }
}

TEST(packages, a_cap_holds_for_viewers_who_change_country) {
  sold_match match(R"({"rotate_s":2,"sponsors":[{"sponsor":"zest","cap_s":40},
      {"sponsor":"bet","countries":["GB"],"weight":5,"cap_s":100},{"sponsor":"house"}]})");
  match.join(20, britain);
  match.join(20);
  for (std::size_t number = 1; number <= 300; ++number) {
    for (std::size_t index = 0; index < match.viewers.size(); ++index) {
      if (country_code& country = match.viewers[index].country; number % (5 + (3 * index)) == 0) {
        country = country == britain ? country_code{} : britain;
      }
    }
    match.play(1);
    for (const viewer& each : match.viewers) {
      ASSERT_TRUE(each.seen.back() != no_sponsor && (each.seen.back() != bet || each.country == britain));
    }
  }
  for (const viewer& each : match.viewers) {
    EXPECT_EQ(each.segments_of(zest), 20);
    EXPECT_LE(each.segments_of(bet), 50);
  }
}

TEST(packages, a_late_joiner_who_could_rewind_has_the_whole_cap) {
  sold_match match(R"({"rotate_s":2,"sponsors":[{"sponsor":"zest","cap_s":20}]})");
  match.play(50);
  match.join().session = {.joined = 50};
  match.play(50);
  EXPECT_EQ(match.viewers[0].segments_of(zest), 10);
}

TEST(packages, going_back_to_before_the_join_passes_no_cap) {
  sold_match match(R"({"rotate_s":10,"sponsors":[{"sponsor":"zest","cap_s":24}]})");
  match.join().session = {.joined = 54};
  match.play(100);
  EXPECT_EQ(match.viewers[0].segments_of(zest), 11) << "the end of one turn, and two more";
}

TEST(packages, a_cap_holds_for_a_session_that_plays_from_before_its_first_receipt) {
  for (const segment_number joined : {0, 3}) {  // it can rewind only with the second
    for (const segment_number first_receipt : {0, 4, 6}) {
      sold_match match(R"({"rotate_s":20,"sponsors":[{"sponsor":"zest","cap_s":20}],
          "moments":[{"sponsor":"zest","after":"goal","duration_s":20}]})");
      match.join().session = {.first_receipt = first_receipt, .joined = joined};
      match.play(3);
      match.play(1, {"goal"});
      match.play(40);
      EXPECT_LE(match.viewers[0].segments_of(zest), 10) << joined << " " << first_receipt;
      EXPECT_EQ(match.on_going_back(match.viewers[0].session, zest), match.viewers[0].segments_of(zest));
    }
  }
}

TEST(packages, going_back_into_a_turn_that_was_cut_short_before_the_join_passes_no_cap) {
  sold_match match(R"({"rotate_s":20,"sponsors":[{"sponsor":"zest","cap_s":20}],
      "moments":[{"sponsor":"zest","after":"goal","duration_s":20}]})");
  match.join().session = {.joined = 5};  // so each segment is drawn from its own seal
  match.play(3);
  match.play(1, {"goal"});
  match.play(40);
  EXPECT_EQ(match.viewers[0].segments_of(zest), 9);
}

TEST(packages, a_cap_holds_when_the_oldest_stages_have_been_dropped) {
  sold_match match(R"({"sponsors":[{"sponsor":"house"}]})");
  for (int round = 0; round < 1500; ++round) {
    match.put(util::dump(
        {{"rotate_s", 2},
         {"sponsors",
          {{{"sponsor", "zest"}, {"cap_s", 20}}, {{"sponsor", "house"}, {"weight", 1 + (round % 2)}}}}}));
    if (round % 100 == 0) {
      match.join();
    }
    match.play(1);
  }
  EXPECT_LT(match.state.rotation().ByteSizeLong(), 8300);
  for (const viewer& each : match.viewers) {
    EXPECT_EQ(each.segments_of(zest), 10);
  }
}

TEST(packages, a_moment_follows_its_event_and_a_later_one_does_not_cut_it_short) {
  sold_match match(R"({"sponsors":[{"sponsor":"house"}],"moments":[
      {"sponsor":"zest","after":"goal","duration_s":6,"countries":["GB"]},{"sponsor":"bet","after":"card","duration_s":2}]})");
  match.join(1, britain);
  match.join();
  for (const char* news :
       {"substitution", "goal", "card", "retract", "retract", "card", "retract", "retract"}) {
    match.play(1, {news});
  }
  EXPECT_THAT(match.viewers[0].seen,
              ::testing::ElementsAre(house, house, zest, zest, zest, house, bet, house));
  EXPECT_EQ(match.viewers[1].segments_of(zest), 0);
}

TEST(packages, a_moment_keeps_to_its_sponsors_countries) {
  sold_match match(R"({"sponsors":[{"sponsor":"house"},{"sponsor":"bet","countries":["GB"]}],
      "moments":[{"sponsor":"bet","after":"goal"}]})");
  match.join(1, britain);
  match.join();
  match.play(1, {"goal"});
  match.play(10);
  EXPECT_GE(match.viewers[0].segments_of(bet), 10);
  EXPECT_EQ(match.viewers[1].segments_of(bet), 0);
}

TEST(packages, a_cap_is_in_played_time_however_long_the_segments_turn_out) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    sold_match match(R"({"rotate_s":10,"sponsors":[{"sponsor":"zest","cap_s":30},{"sponsor":"house"}],
        "moments":[{"sponsor":"zest","after":"goal","duration_s":6}]})",
                     seed);
    std::vector<millis> lengths{400};
    for (millis usual = 2000; lengths.size() < 150;
         lengths.push_back(usual + static_cast<millis>(random() % 40))) {
      usual = random() % 8 == 0 ? std::array{400, 2000, 2150, 6000, 12'000}.at(random() % 5) : usual;
    }
    match.length_ms = [&lengths](segment_number number) { return lengths[number]; };
    for (std::size_t number = 0; number < lengths.size(); ++number) {
      match.join(number < 30 ? 1 : 0);
      match.play(1, {random() % 20 == 0 ? "goal" : "card"});
    }
    for (const viewer& each : match.viewers) {
      ASSERT_THAT(match.time_of(each, zest), ::testing::AllOf(::testing::Le(30'000), ::testing::Gt(0)))
          << seed;
    }
  }
}

TEST(packages, a_moment_lasts_its_time_after_one_odd_segment) {
  for (const millis odd_ms : {400, 6000}) {
    sold_match match(
        R"({"sponsors":[{"sponsor":"house"}],"moments":[{"sponsor":"zest","after":"goal","duration_s":6}]})");
    const segment_number odd = odd_ms == 400 ? 0 : 4;
    match.length_ms = [=](segment_number number) { return number == odd ? odd_ms : 2000; };
    match.join();
    match.play(static_cast<int>(odd));
    match.play(1, {"goal"});
    match.play(30);
    EXPECT_EQ(match.time_of(match.viewers[0], zest), 6000) << odd_ms;
  }
}

TEST(packages, an_early_request_fixes_no_turn) {
  sold_match match(
      R"({"sponsors":[{"sponsor":"house"}],"moments":[{"sponsor":"zest","after":"goal","duration_s":6}]})");
  match.asks_early = true;
  match.join();
  match.play(1, {"goal"});
  match.play(30);
  EXPECT_EQ(match.viewers[0].segments_of(zest), 3);
}

TEST(packages, a_token_is_held_against_the_sponsors_of_the_time) {
  sold_match match(R"({"sponsors":[{"sponsor":"zest"},{"sponsor":"house"}]})");
  match.join().session.sponsors.add("all");
  match.viewers[0].session.sponsors.add("zest");
  match.play(9);
  match.put(R"({"sponsors":[{"sponsor":"house"}]})");
  match.play(21);
  EXPECT_EQ(match.viewers[0].segments_of(zest), 10);
  EXPECT_EQ(match.viewers[0].segments_of(house), 20);
  EXPECT_EQ(match.on_going_back(match.viewers[0].session, house), 20);
}

TEST(packages, a_goal_is_reached_by_its_time_and_hardly_passed) {
  for (const int rotate_s : {2, 4, 30, 60}) {
    for (const auto& [by_s, receipts_after] :
         {std::pair(120, 0), {120, 2}, {600, 0}, {600, 2}, {3000, 0}, {3000, 2}}) {
      const int goal = by_s * 33;
      sold_match match(
          util::dump({{"rotate_s", rotate_s},
                      {"goals_by_s", by_s},
                      {"sponsors", {{{"sponsor", "zest"}, {"goal", goal}}, {{"sponsor", "house"}}}}}));
      match.join(300);
      match.receipts_after = receipts_after;
      match.play((by_s / 2) - 3);
      EXPECT_GE(match.total(zest), goal) << rotate_s << " " << by_s;
      match.play(100);
      EXPECT_LE(match.total(zest), goal * 1.02) << rotate_s << " " << by_s;
    }
  }
}

/// The least that it had at its time, and the most in the end.
std::pair<double, double> range_of_a_small_goal(std::uint64_t seeds) {
  double least = 2000;
  double most = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    sold_match match(R"({"goals_by_s":90,"sponsors":[{"sponsor":"zest","goal":1500},{"sponsor":"house"}]})",
                     seed);
    match.play(5);
    match.join(100);
    match.play(40);
    least = std::min(least, match.total(zest));
    match.play(40);
    most = std::max(most, match.total(zest));
  }
  return {least, most};
}

TEST(packages, a_small_goal_that_is_due_within_three_turns_is_met_at_its_time) {
  const auto [least, most] = range_of_a_small_goal(20);
  EXPECT_GE(least, 1500);
  EXPECT_LE(most, 1530);
}

TEST(packages, known_issue_such_a_goal_is_now_and_then_passed_by_over_two_percent) {
  const std::pair<double, double> range = range_of_a_small_goal(1000);
  EXPECT_GE(range.first, 1500);
  EXPECT_LE(range.second, 1545);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(range.second, 1530), "");
}

TEST(packages, a_goal_that_is_due_within_a_minute_comes_within_two_percent_however_promptly_receipts_come) {
  for (const segment_number receipts_after : {0, 1, 2, 3}) {
    sold_match match(R"({"goals_by_s":40,"sponsors":[{"sponsor":"zest","goal":20000},{"sponsor":"house"}]})");
    match.receipts_after = receipts_after;
    match.census_trails = true;
    match.play(2);
    match.join(2400);
    match.play(18);
    EXPECT_GE(match.total(zest), 19'600) << receipts_after;
    match.play(20);
    EXPECT_LE(match.total(zest), 20'400) << receipts_after;
  }
}

TEST(packages, known_issue_a_goal_that_is_due_within_a_minute_can_be_a_little_short_or_over) {
  int misses = 0;
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    sold_match match(R"({"goals_by_s":40,"sponsors":[{"sponsor":"zest","goal":500},{"sponsor":"house"}]})",
                     seed);
    match.receipts_after = 0;
    match.census_trails = true;
    match.play(2);
    match.join(60);
    match.play(18);
    EXPECT_NEAR(match.total(zest), 500, 20) << seed;
    misses += match.total(zest) < 500 || match.total(zest) > 510 ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(misses, 0), "");
}

TEST(packages, a_met_goal_gets_nothing_from_later_sessions_that_go_back) {
  sold_match match(R"({"rotate_s":4,"sponsors":[{"sponsor":"zest","goal":300},{"sponsor":"house"}]})");
  match.join(30);
  match.play(150);
  ASSERT_GE(match.total(zest), 300);
  session_claims late = match.viewers[0].session;
  EXPECT_EQ(match.on_going_back(late, zest), match.viewers[0].segments_of(zest));
  for (const segment_number joined : {149U, after_the_end}) {
    late.joined = joined;
    EXPECT_EQ(match.on_going_back(late, house), 150);
  }

  match.put(R"({"rotate_s":4,"sponsors":[{"sponsor":"zest","goal":3000},{"sponsor":"house"}]})");
  match.play(1);
  late.joined = 149;
  EXPECT_EQ(match.on_going_back(late, zest), 0) << "what a session is shown never changes";
  late.joined = 150;
  EXPECT_GT(match.on_going_back(late, zest), 0);
}

TEST(packages, known_issue_an_open_segment_that_runs_long_passes_a_cap) {
  sold_match match(R"({"rotate_s":10,"sponsors":[{"sponsor":"zest","cap_s":10}]})");
  match.in_parts = true;
  match.length_ms = [](segment_number number) { return number == 4 ? 3000 : 2000; };
  match.join();
  match.play(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(match.time_of(match.viewers[0], zest), 10'000), "11000");
}

TEST(packages, a_goal_that_only_the_replay_meets_gets_nothing_from_later_sessions) {
  sold_match match(R"({"rotate_s":4,"sponsors":[{"sponsor":"zest","goal":300},{"sponsor":"house"}]})");
  match.join();
  match.play(100);
  auto total = static_cast<std::uint64_t>(match.total(zest));
  const session_claims first = match.join_replay(total);
  const int shown_to_first = match.on_going_back(first, zest);
  for (int joins = 0; joins < 10; ++joins) {
    total += match.on_going_back(match.join_replay(total), zest);
  }
  EXPECT_GE(total, 300);
  EXPECT_LE(total, 400);
  EXPECT_EQ(match.on_going_back(match.join_replay(total), house), 100);
  EXPECT_EQ(match.on_going_back(first, zest), shown_to_first) << "what a session is shown never changes";
}

/// At one moment 80 viewers join in Britain, and `surge` elsewhere.
double worst_miss_of_a_goal(std::uint64_t others_a_viewer, int at_first, int surge) {
  double worst = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    const std::array goals{3000 + (random() % 60'000), 1500 + (random() % 8000)};
    util::json terms{{"rotate_s", std::array{2, 10, 30, 60}.at(random() % 4)},
                     {"sponsors",
                      {{{"sponsor", "zest"}, {"goal", goals[0]}, {"weight", 1 + (random() % 3)}},
                       {{"sponsor", "bet"}, {"goal", goals[1]}, {"countries", {"GB"}}},
                       {{"sponsor", "house"}}}}};
    if (seed % 2 == 0) {
      terms["goals_by_s"] = 1200;
    }
    sold_match match(util::dump(terms), seed);
    match.receipts_after = random() % 5;
    const std::uint64_t has_others = random() % 2;
    match.others_a_viewer = has_others * others_a_viewer;
    const std::uint64_t outage = random() % 50;
    for (std::uint64_t step = 0; step < 60; ++step) {
      match.join((step == 5 ? surge : 3) + (step == 0 ? at_first : 0));
      match.join(step == 5 ? 80 : 1, britain);
      match.totals_silent = step == outage;
      match.play(10);
    }
    for (const std::uint16_t sponsor : {zest, bet}) {
      const double error = (match.total(sponsor) / static_cast<double>(goals.at(sponsor))) - 1;
      worst = std::max(worst, std::abs(error));
    }
  }
  return worst;
}

TEST(packages, end_within_two_percent_of_their_goals) {
  EXPECT_LE(worst_miss_of_a_goal(20, 0, 300), 0.02);
}

TEST(packages, meet_a_goal_whose_own_audience_surges_within_a_steady_one) {
  EXPECT_LE(worst_miss_of_a_goal(0, 300, 3), 0.02);
}

TEST(packages, meet_a_goal_whenever_an_ad_break_comes) {
  for (int before = 5; before < 120; before += 6) {
    for (const int length : {15, 60, 450}) {
      sold_match match(R"({"sponsors":[{"sponsor":"zest","goal":10000},{"sponsor":"house"}]})");
      match.join(300);
      match.play(before);
      match.in_break = true;
      match.play(length);
      match.in_break = false;
      match.play(200);
      EXPECT_NEAR(match.total(zest), 10'000, 200) << before << " " << length;
    }
  }
}

TEST(packages, a_goal_with_a_time_is_spread_over_it) {
  sold_match match(
      R"({"goals_by_s":5400,"sponsors":[{"sponsor":"zest","goal":100000},{"sponsor":"house"}]})");
  match.join(300);
  match.play(1350);
  EXPECT_NEAR(match.total(zest), 50'000, 5000);
}

TEST(packages, are_refused_with_the_cause) {
  for (const auto& [terms, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {R"({"sponsors":[]})", "needs"},
           {R"({"sponsors":["zest"]})", "entries such as"},
           {R"({"sponsors":[{"sponsor":"zets"}]})", "zets"},
           {R"({"sponsors":[{"sponsor":"zest"},{"sponsor":"zest"}]})", "twice"},
           {R"({"sponsors":[{"sponsor":"zest","weight":0.5}]})", "whole number"},
           {R"({"sponsors":[{"sponsor":"zest","cap":60}]})", "cap_s"},
           {R"({"sponsors":[{"sponsor":"zest","cap_s":1}]})", "no room"},
           {R"({"sponsors":[{"sponsor":"zest","countries":["UK"]}]})", "United Kingdom"},
           {R"({"moments":[{"sponsor":"zest","after":"corner"}]})", "corner"}}) {
    model::catalogue choices = three_sponsors();
    EXPECT_THAT(overlay::put_package(choices, "all", terms).error, HasSubstr(cause));
  }
}

TEST(packages, share_no_name_with_a_sponsor) {
  model::catalogue choices = three_sponsors();
  const char* terms = R"({"sponsors":[{"sponsor":"zest"}]})";
  EXPECT_EQ(overlay::put_package(choices, "bet", terms).status, 409);
  EXPECT_EQ(overlay::put_package(choices, "all", terms).status, 201);
  EXPECT_EQ(overlay::put_package(choices, "outer", R"({"sponsors":[{"sponsor":"all"}]})").status, 422);
  EXPECT_EQ(overlay::withdraw_package(choices, "all").status, 204);
  EXPECT_EQ(overlay::put_sponsor(choices, "all", "").status, 409);
}

}  // namespace
}  // namespace touchline::packages
