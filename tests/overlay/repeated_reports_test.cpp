// A desk sends events by hand beside a supplier, as docs/match-day.md advises.
#include <gtest/gtest.h>

#include "overlay/named_feeds.h"

namespace touchline::overlay {
namespace {

using util::json;

class two_sources : public ::testing::Test, protected named_feeds {};

TEST_F(two_sources, a_goal_counts_and_is_announced_once_however_late_the_desk_stamped_it) {
  int goals = 0;
  for (const millis desk_late_ms : {-3000, 0, 10'000, 55'000}) {
    const std::string id = fmt::format("g{}", ++goals);
    goal("desk", id);
    EXPECT_TRUE(next().contains("banner"));
    now_ms += 18'000;
    goal("scouts", id, 20'000 + desk_late_ms);
    const json shown = next();
    EXPECT_EQ(shown["score"]["home"], goals);
    EXPECT_FALSE(shown.contains("banner"));
    now_ms += 300'000;
  }
  EXPECT_EQ(parsed(folded.result()).home().goals(), 4);
  EXPECT_EQ(parsed(folded.snapshot()).incidents_size(), 4) << "the timeline's marks come from these";
}

TEST_F(two_sources, different_goals_all_count) {
  goal("desk", "1");
  now_ms += 45'000;
  goal("scouts", "2");
  EXPECT_EQ(score(), 2) << "the supplier missed the first, and saw the next";
  now_ms += 300'000;
  goal("desk", "3");
  goal("scouts", "4", 40'000, "h4");
  goal("scouts", "5", 90'000);
  send("scouts", "6", R"("type":"goal","team":"away","player":"h9")");
  EXPECT_EQ(score(), 5);
  EXPECT_EQ(next()["score"]["away"], 1);
}

TEST_F(two_sources, one_sources_reports_are_never_one_goal) {
  goal("desk", "1");
  goal("scouts", "1", 50'000);
  goal("scouts", "2");
  EXPECT_EQ(score(), 2);
  goal("desk", "2", 50'000);
  goal("video", "1", 50'000);
  EXPECT_EQ(score(), 2);
}

TEST_F(two_sources, a_goal_stands_until_every_report_of_it_is_deleted) {
  for (const auto& [first, second] : {std::pair("desk", "scouts"), std::pair("scouts", "desk")}) {
    goal("desk", first);
    goal("scouts", first);
    send(first, first, R"("type":"deleted","revision":1)");
    EXPECT_EQ(score(), 1);
    send(second, first, R"("type":"deleted","revision":1)");
    EXPECT_EQ(score(), 0);
  }
}

TEST_F(two_sources, either_source_disallows_it) {
  for (const char* source : {"desk", "scouts"}) {
    goal("desk", source);
    goal("scouts", source);
    EXPECT_EQ(score(), 1);
    send(source, "var", fmt::format(R"("type":"retract","ref":"{}")", source));
    const json shown = next();
    EXPECT_EQ(shown["score"]["home"], 0);
    EXPECT_EQ(shown["banner"]["text"], "Goal disallowed");
    now_ms += 300'000;
  }
}

TEST_F(two_sources, the_newest_word_on_the_scorer_stands) {
  send("desk", "1", R"("type":"goal","team":"home")");
  goal("scouts", "1", 30'000);
  EXPECT_EQ(figures().incidents(0).player(), "h9");
  goal("desk", "2", 300'000, "h9");
  goal("scouts", "2", 340'000, "h9");
  send("scouts", "2", R"("type":"goal","team":"home","player":"h4","revision":1)", 340'000);
  EXPECT_EQ(figures().incidents(1).player(), "h4");
  EXPECT_EQ(score(), 2);
}

TEST_F(two_sources, a_card_and_a_substitution_count_once_too) {
  for (const char* source : {"desk", "scouts"}) {
    send(source, "c", R"("type":"card","team":"home","player":"h9","colour":"yellow")");
    send(source, "s", R"("type":"substitution","team":"home","off":"h2","on":"h12")");
  }
  send("scouts", "c2", R"("type":"card","team":"away","player":"a4","colour":"yellow")");
  send("desk", "c2", R"("type":"card","team":"away","player":"a5","colour":"yellow")");
  EXPECT_EQ(figures().home().cards(), 1);
  EXPECT_EQ(figures().home().red_cards(), 0);
  EXPECT_EQ(figures().substitutions_size(), 1);
  EXPECT_EQ(figures().away().cards(), 2);
}

TEST_F(two_sources, goals_that_an_earlier_release_stored_keep_their_meaning) {
  for (const char* source : {"desk", "scouts"}) {
    add(now_ms, fmt::format(R"("source":"{}","id":"1","type":"goal","team":"home","player":"h9")", source));
  }
  EXPECT_EQ(score(), 2);
}

TEST_F(two_sources, after_extra_time_the_suppliers_first_goal_is_a_kick) {
  period("scouts", "extra_second");
  period("scouts", "full_time");
  goal("scouts", "1");
  const json shown = next();
  EXPECT_EQ(shown["score"]["home"], 0);
  EXPECT_EQ(shown.value("/shootout/home"_json_pointer, 0), 1);
}

TEST_F(two_sources, but_one_by_hand_is_a_winner_that_the_supplier_missed) {
  period("scouts", "extra_second");
  period("scouts", "full_time");
  goal("desk", "1");
  EXPECT_EQ(score(), 1);
}

}  // namespace
}  // namespace touchline::overlay
