// Which reports of a desk and a supplier are of one incident, when several are close together.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "overlay/named_feeds.h"

namespace touchline::overlay {
namespace {

std::string by_player(std::string_view type, std::string_view team, std::string_view player) {
  return fmt::format(R"("type":"{}","team":"{}")", type, team) +
         (player.empty() ? "" : fmt::format(R"(,"player":"{}")", player));
}
std::string goal_by(std::string_view player, std::string_view team = "home") {
  return by_player("goal", team, player);
}
std::string card_for(std::string_view player, std::string_view colour = "yellow") {
  return by_player("card", "home", player) + fmt::format(R"(,"colour":"{}")", colour);
}
std::string kick_of(std::string_view team, bool scored = true) {
  return by_player("shootout_kick", team, "") + fmt::format(R"(,"scored":{})", scored);
}
std::string start_of_period(std::string_view name) {
  return fmt::format(R"("type":"period","period":"{}")", name);
}
std::string retraction_of(std::string_view id) {
  return fmt::format(R"("type":"retract","ref":"{}")", id);
}

class close_reports : public ::testing::Test, protected named_feeds {
 protected:
  close_reports() { supplier("p", 0, start_of_period("first_half")); }
  void supplier(std::string_view id, millis stamp_s, std::string_view members) {
    send("scouts", id, members, -stamp_s * 1000);
  }
  void desk(std::string_view id, millis stamp_s, std::string_view members) {
    send("desk", id, members, -stamp_s * 1000);
  }
  void end_extra_time() {
    supplier("et", 10, start_of_period("extra_second"));
    supplier("ft", 900, start_of_period("full_time"));
  }
  void begin_shootout() {
    end_extra_time();
    supplier("so", 1000, start_of_period("shootout"));
  }
};

TEST_F(close_reports, a_desk_puts_back_a_goal_that_the_supplier_retracted) {
  supplier("1", 100, goal_by("h9"));
  supplier("v", 160, retraction_of("1"));
  desk("1", 100, goal_by("h9"));
  EXPECT_EQ(scoreline(), "1-0");
  EXPECT_EQ(parsed(folded.result()).home().goals(), 1);
  desk("v", 300, retraction_of("1"));
  EXPECT_EQ(scoreline(), "0-0");
  EXPECT_TRUE(figures().incidents().rbegin()->has_cancels()) << "so it is announced";
}

TEST_F(close_reports, a_desk_corrects_a_scorer_by_a_retraction_and_a_goal) {
  supplier("1", 100, goal_by("h9"));
  next();
  supplier("v", 160, retraction_of("1"));
  desk("1", 100, goal_by("h4"));
  EXPECT_EQ(scoreline(), "1-0");
  EXPECT_NE(next().value("/banner/text"_json_pointer, ""), "Goal disallowed");
}

TEST_F(close_reports, a_disallowed_goal_does_not_take_the_one_before_it_along) {
  desk("2", 150, goal_by(""));
  desk("v", 200, retraction_of("2"));
  supplier("1", 100, goal_by("h9"));
  supplier("2", 150, goal_by("h4"));
  supplier("v", 200, retraction_of("2"));
  EXPECT_EQ(scoreline(), "1-0");
  EXPECT_EQ(std::ranges::count_if(figures().incidents(), &incident::has_cancels), 1);
}

TEST_F(close_reports, the_nearest_stamp_pairs_whichever_came_first) {
  desk("2", 150, goal_by(""));
  supplier("1", 100, goal_by("h9"));
  supplier("2", 150, goal_by("h4"));
  desk("v", 200, retraction_of("2"));
  EXPECT_EQ(scoreline(), "1-0");
}

TEST_F(close_reports, a_retaken_penalty_is_not_the_one_that_was_disallowed) {
  desk("2", 150, goal_by("h9"));
  supplier("1", 100, goal_by("h9"));
  supplier("v", 110, retraction_of("1"));
  EXPECT_EQ(scoreline(), "1-0");
}

TEST_F(close_reports, both_sources_correct_one_goal) {
  desk("1", 100, goal_by(""));
  supplier("1", 100, goal_by(""));
  desk("v", 130, retraction_of("1"));
  desk("2", 100, goal_by(""));
  supplier("v", 131, retraction_of("1"));
  EXPECT_EQ(scoreline(), "1-0");
  supplier("2", 100, goal_by(""));
  EXPECT_EQ(scoreline(), "1-0");
}

TEST_F(close_reports, a_desk_fills_in_a_kick_that_the_supplier_missed) {
  begin_shootout();
  supplier("2", 1128, kick_of("away"));
  supplier("3", 1156, kick_of("home"));
  desk("1", 1100, kick_of("home"));
  EXPECT_EQ(scoreline(), "0-0 (2-1)");
}

TEST_F(close_reports, no_kicks_pair_across_another) {
  begin_shootout();
  desk("3", 1156, kick_of("home"));
  supplier("1", 1100, kick_of("home"));
  supplier("2", 1128, kick_of("away"));
  EXPECT_EQ(scoreline(), "0-0 (2-1)");
}

TEST_F(close_reports, a_stamp_that_is_too_close_to_the_other_sides_kick_or_goal_is_a_late_one) {
  desk("g", 155, goal_by("h9"));
  supplier("g1", 100, goal_by("h9"));
  supplier("g2", 150, goal_by("", "away"));
  begin_shootout();
  desk("1", 1135, kick_of("home"));
  supplier("1", 1100, kick_of("home"));
  supplier("2", 1128, kick_of("away"));
  EXPECT_EQ(scoreline(), "1-1 (1-1)");
}

/// Six kicks, of which the fourth may be missed. A desk enters them all, and the supplier's backlog follows.
std::string shootout_from_a_late_desk(millis apart_s, millis late_s, bool has_miss) {
  named_feeds feeds;
  feeds.period("scouts", "shootout");
  for (const auto& [source, lag_s] : {std::pair("desk", late_s), std::pair("scouts", millis{0})}) {
    for (int kick = 0; kick < 6; ++kick) {
      feeds.send(source, std::to_string(kick),
                 kick_of(kick % 2 == 0 ? "home" : "away", !has_miss || kick != 3),
                 -((kick * apart_s) + lag_s) * 1000);
    }
  }
  return feeds.scoreline();
}

TEST(a_late_desk, has_its_kicks_aligned_with_the_suppliers) {
  for (const millis apart_s : {20, 28, 33, 40, 45, 60}) {
    for (millis late_s = 0; late_s <= 60; late_s += 5) {
      EXPECT_EQ(shootout_from_a_late_desk(apart_s, late_s, true), "0-0 (3-2)") << apart_s << " " << late_s;
    }
  }
}

/// These are the same events as eight kicks, of which each source has six.
TEST(a_late_desk, known_issue_is_two_kicks_behind_and_all_are_scored) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shootout_from_a_late_desk(28, 56, false), "0-0 (3-3)"), "");
}

TEST_F(close_reports, kicks_whose_stamps_can_all_be_true_are_not_shifted) {
  begin_shootout();
  for (const int kick : {2, 3, 4, 5}) {
    desk(std::to_string(kick), 1105 + (28 * kick), kick_of(kick % 2 == 0 ? "home" : "away"));
  }
  for (const int kick : {0, 1, 2, 3}) {
    supplier(std::to_string(kick), 1100 + (28 * kick), kick_of(kick % 2 == 0 ? "home" : "away"));
  }
  EXPECT_EQ(scoreline(), "0-0 (3-3)");
}

TEST_F(close_reports, a_suppliers_backlog_does_not_put_back_what_the_desk_retracted) {
  desk("1", 105, goal_by("h9"));
  desk("v", 150, retraction_of("1"));
  supplier("1", 100, goal_by("h9"));
  EXPECT_EQ(scoreline(), "0-0");
  supplier("v", 250, retraction_of("1"));
  EXPECT_EQ(scoreline(), "0-0");
  EXPECT_EQ(std::ranges::count_if(figures().incidents(), &incident::has_cancels), 1);
}

TEST_F(close_reports, but_it_joins_the_goal_that_the_desk_sent_in_its_place) {
  desk("1", 100, goal_by(""));
  desk("v", 110, retraction_of("1"));
  desk("2", 104, goal_by(""));
  supplier("1", 100, goal_by("h9"));
  EXPECT_EQ(scoreline(), "1-0");
}

/// Nothing then says which of the two is the supplier.
TEST_F(close_reports, known_issue_a_backlog_puts_back_the_goal_of_a_desk_that_has_sent_a_period) {
  desk("p", 10, start_of_period("second_half"));
  desk("1", 105, goal_by("h9"));
  desk("v", 150, retraction_of("1"));
  supplier("1", 100, goal_by("h9"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scoreline(), "0-0"), "");
}

TEST_F(close_reports, a_suppliers_stamp_is_not_taken_for_a_late_one) {
  supplier("2", 150, goal_by("h4"));
  desk("1", 100, goal_by(""));
  supplier("c2", 330, card_for("h9"));
  desk("c1", 300, card_for("h9"));
  desk("p", 2700, start_of_period("half_time"));
  EXPECT_EQ(scoreline(), "2-0");
  EXPECT_EQ(figures().home().red_cards(), 1);
}

TEST_F(close_reports, goals_pair_across_a_card_and_a_third_report) {
  desk("1", 150, goal_by("h9"));
  supplier("1", 100, goal_by("h9"));
  supplier("c", 110, card_for("h9"));
  send("video", "1", goal_by("h9"), -105'000);
  EXPECT_EQ(scoreline(), "1-0");
}

TEST_F(close_reports, a_kick_may_come_as_a_goal_from_either_source) {
  begin_shootout();
  desk("1", 1100, kick_of("home"));
  supplier("1", 1100, goal_by(""));
  desk("2", 1140, goal_by("", "away"));
  supplier("2", 1140, kick_of("away"));
  EXPECT_EQ(scoreline(), "0-0 (1-1)");
}

TEST_F(close_reports, and_that_shows_the_other_goals_after_the_whistle_to_be_kicks) {
  end_extra_time();
  desk("1", 1100, goal_by(""));
  desk("2", 1140, goal_by("", "away"));
  supplier("1", 1100, kick_of("home"));
  EXPECT_EQ(scoreline(), "0-0 (1-1)");
  supplier("2", 1140, kick_of("away"));
  EXPECT_EQ(scoreline(), "0-0 (1-1)");
}

TEST_F(close_reports, a_first_kick_leaves_the_score_when_the_supplier_reports_it_too) {
  end_extra_time();
  desk("1", 1100, goal_by(""));
  supplier("1", 1100, goal_by(""));
  EXPECT_EQ(scoreline(), "0-0 (1-0)");
}

TEST_F(close_reports, a_kick_that_is_sent_during_play_takes_no_goal_away) {
  supplier("1", 100, goal_by("h9"));
  desk("1", 100, kick_of("home"));
  EXPECT_EQ(figures().home().goals(), 1);
}

TEST_F(close_reports, an_equaliser_that_a_desk_stamps_just_after_the_whistle_is_no_kick) {
  supplier("0", 50, goal_by("", "away"));
  end_extra_time();
  desk("1", 910, goal_by(""));
  supplier("k1", 1200, goal_by(""));
  EXPECT_EQ(scoreline(), "1-1 (1-0)");
  supplier("k2", 1240, goal_by("", "away"));
  EXPECT_EQ(scoreline(), "1-1 (1-1)");
}

TEST_F(close_reports, the_cards_of_a_melee_all_find_their_pair) {
  desk("1", 100, card_for(""));
  desk("2", 101, card_for("h2"));
  supplier("1", 100, card_for("h2"));
  supplier("2", 101, card_for("h3"));
  EXPECT_EQ(figures().home().cards(), 2);
}

TEST_F(close_reports, a_shirt_number_may_have_its_side_and_a_second_yellow_be_called_red) {
  desk("1", 100, card_for("9"));
  supplier("1", 100, card_for("home:9"));
  EXPECT_EQ(figures().home().cards(), 1);
  desk("2", 500, card_for("9", "red"));
  supplier("2", 500, card_for("home:9", "second_yellow"));
  EXPECT_EQ(figures().home().cards(), 2);
  EXPECT_EQ(figures().home().red_cards(), 1);
}

/// These are the same events as one card from both sources.
TEST_F(close_reports, known_issue_each_source_reports_only_one_of_two_quick_yellow_cards) {
  desk("1", 100, card_for("h9"));
  supplier("2", 108, card_for("h9"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(figures().home().red_cards(), 1), "");
}

/// And these as one goal that the desk stamped late.
TEST_F(close_reports, known_issue_each_source_reports_only_one_of_two_goals_within_a_minute) {
  desk("2", 150, goal_by(""));
  supplier("1", 100, goal_by("h9"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scoreline(), "2-0"), "");
}

/// And these as the first kick of a shoot-out.
TEST_F(close_reports, known_issue_an_equaliser_that_is_stamped_over_a_minute_after_the_whistle) {
  supplier("0", 50, goal_by("", "away"));
  end_extra_time();
  desk("1", 1000, goal_by(""));
  supplier("k1", 1200, goal_by(""));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scoreline(), "1-1 (1-0)"), "");
}

/// Nothing is kept of a deleted report, so its retraction no longer leads to the other.
TEST_F(close_reports, known_issue_a_supplier_deletes_the_goal_that_it_has_retracted) {
  desk("1", 100, goal_by("h9"));
  supplier("1", 100, goal_by("h9"));
  supplier("v", 150, retraction_of("1"));
  supplier("1", 100, R"("type":"deleted","revision":1)");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scoreline(), "0-0"), "");
}

/// A true match, and what a supplier and a desk make of it within the limits of docs/on-air.md. At least one
/// of them reports each incident, and the reports arrive in any order.
class reported_match {
 public:
  explicit reported_match(unsigned seed) : random_(seed) {
    supply(start_of_period("extra_second"));
    now_s_ += 100;
    for (int count = 0; count < 16; ++count) {
      play();
    }
    now_s_ += 200;
    supply(start_of_period("shootout"));
    now_s_ += 100;
    const int as_goals = draw(0, 2);
    for (int count = 0; count < 10; ++count) {
      const bool scored = draw(0, 3) != 0;
      const std::string kick = kick_of(teams[count % 2], scored);
      const std::string goal = scored ? goal_by("", teams[count % 2]) : kick;
      report(as_goals == 1 ? goal : kick, as_goals == 2 ? goal : kick, 0);
      kicks_[count % 2] += scored ? 1 : 0;
      now_s_ += draw(26, 45);
    }
  }

  void check() {
    named_feeds feeds;
    for (const auto& [arrival, each] : arrivals_) {
      feeds.send(each.source, each.id, each.members, -each.stamp_s * 1000);
    }
    EXPECT_EQ(feeds.scoreline(), fmt::format("{}-{} ({}-{})", goals_[0], goals_[1], kicks_[0], kicks_[1]));
    const match_state shown = feeds.figures();
    EXPECT_EQ(shown.home().cards(), cards_);
    EXPECT_EQ(shown.shootout().home_kicks_size() + shown.shootout().away_kicks_size(), 10);
    EXPECT_EQ(shown.substitutions_size(), substitutions_);
  }

 private:
  struct line {
    std::string source;
    std::string id;
    millis stamp_s;
    std::string members;
  };
  static constexpr std::array teams{"home", "away"};

  int draw(int least, int most) { return least + static_cast<int>(random_() % (most - least + 1)); }
  std::string fresh(char prefix) { return fmt::format("{}{}", prefix, ++names_); }
  void supply(const std::string& members) {
    arrivals_.emplace(draw(0, 9999), line{"scouts", fresh('p'), now_s_, members});
  }

  void play() {
    const int pause_s = draw(0, 1) == 0 ? draw(30, 60) : draw(90, 300);
    const int max_late_s = std::min(60, pause_s - 26);
    // A desk that names nobody could be late with the incident before.
    const bool is_named = last_pause_s_ < 90 || draw(0, 1) == 0;
    const int what = draw(0, 6);
    if (what == 6) {
      put_back_a_goal();
    } else if (what < 4) {
      const int team = draw(0, 3) / 3;
      const std::string scorer = fresh('s');
      const bool is_disallowed = what == 0;
      report(goal_by(scorer, teams[team]), goal_by(is_named ? scorer : "", teams[team]), max_late_s,
             is_disallowed);
      goals_[team] += is_disallowed ? 0 : 1;
    } else if (what == 4) {
      const int booked = draw(1, 3);
      for (int count = 0; count < booked; ++count) {
        const std::string player = fresh('c');
        report(card_for(player), card_for(is_named || booked > 1 ? player : ""), max_late_s);
      }
      cards_ += booked;
    } else {
      const std::string change =
          fmt::format(R"("type":"substitution","team":"home","off":"off{0}","on":"on{0}")", ++substitutions_);
      report(change, change, max_late_s);
    }
    now_s_ += last_pause_s_ = pause_s;
  }

  /// The supplier retracts it by mistake, and the desk sees that.
  void put_back_a_goal() {
    const std::string id = fresh('e');
    const std::string goal = goal_by(fresh('s'));
    const int retracted = draw(1, 9999);
    arrivals_.emplace(draw(0, retracted - 1), line{"scouts", id, now_s_, goal});
    arrivals_.emplace(retracted, line{"scouts", fresh('v'), now_s_ + 70, retraction_of(id)});
    arrivals_.emplace(retracted + draw(0, 500), line{"desk", id, now_s_ + draw(-5, 10), goal});
    ++goals_[0];
  }

  void report(const std::string& supplied, const std::string& typed, int max_late_s,
              bool is_disallowed = false) {
    const int who = draw(0, 3);
    const bool by_supplier = who != 0;
    const bool by_desk = who != 1;
    const int supplier_arrival = draw(0, 9999);
    const int desk_arrival = draw(0, 9999);
    const int retraction_arrival = supplier_arrival + draw(1, 5000);
    const std::string id = fresh('e');
    if (by_supplier) {
      arrivals_.emplace(supplier_arrival, line{"scouts", id, now_s_, supplied});
    }
    if (by_supplier && is_disallowed) {
      arrivals_.emplace(retraction_arrival, line{"scouts", fresh('v'), now_s_ + 70, retraction_of(id)});
    }
    // A desk is late only with what is not yet on air.
    const int error_s = draw(-5, desk_arrival < supplier_arrival ? std::max(max_late_s, 10) : 10);
    if (by_desk) {
      arrivals_.emplace(desk_arrival, line{"desk", id, now_s_ + error_s, typed});
    }
    const bool leaves_it_to_supplier = by_supplier && desk_arrival < retraction_arrival && draw(0, 1) == 0;
    if (by_desk && is_disallowed && !leaves_it_to_supplier) {
      arrivals_.emplace(desk_arrival + draw(1, 5000),
                        line{"desk", fresh('v'), now_s_ + 80, retraction_of(id)});
    }
  }

  std::mt19937 random_;
  std::multimap<int, line> arrivals_;
  millis now_s_ = 0;
  int last_pause_s_ = 100;
  int names_ = 0;
  std::array<int, 2> goals_{};
  std::array<int, 2> kicks_{};
  int cards_ = 0;
  int substitutions_ = 0;
};

TEST(two_imperfect_sources, add_up_to_the_true_match) {
  const int first = 300 * GTEST_FLAG_GET(random_seed);
  for (int seed = first; seed < first + 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    reported_match(seed).check();
  }
}

}  // namespace
}  // namespace touchline::overlay
