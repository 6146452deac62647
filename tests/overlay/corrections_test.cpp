// Amendments, added time, VAR checks and supplied figures.
#include <gmock/gmock.h>

#include "overlay/folded_match.h"

namespace touchline::overlay {
namespace {

using util::json;

class corrections : public ::testing::Test, protected folded_match {
 protected:
  /// The next segment's descriptor, after these events.
  json after(std::initializer_list<std::string_view> events, millis wait_ms = 2000) {
    now_ms_ += wait_ms;
    for (const std::string_view members : events) {
      add(now_ms_, members);
    }
    folded = match_tracker::restore(folded.snapshot()).value();
    last_ = seal_at(now_ms_, last_);
    return json::parse(descriptors(match_, last_).of({}));
  }

 private:
  model::match_info match_ = match_with(R"({"languages":["en"],"stats":["figure:xg"],"sponsors":["a"]})");
  millis now_ms_ = 1799100000000;
  model::seal last_;
};

TEST_F(corrections, a_scorer_who_is_corrected_later_is_not_announced_again) {
  after({R"("type":"goal","team":"home","player":"h9")"});
  after({}, 20'000);
  const json shown = after({R"("type":"goal","team":"home","player":"h4","amends":1)",
                            R"("type":"goal","team":"home","player":"a2","own_goal":true,"amends":2)"});
  EXPECT_FALSE(shown.contains("banner"));
  ASSERT_EQ(shown["events"].size(), 1U);
  EXPECT_EQ(shown["events"][0]["seq"], 1);
  EXPECT_EQ(shown["events"][0]["text"], "Own goal");
  EXPECT_EQ(shown["score"]["home"], 1);
  EXPECT_EQ(json::parse(layer("player:h9"))["goals"], 0);
  EXPECT_EQ(after({R"("type":"retract","ref":3)"})["score"]["home"], 0);
  EXPECT_EQ(after({R"("type":"goal","team":"home","amends":1)"})["score"]["home"], 0)
      << "it stays disallowed";
  EXPECT_EQ(after({R"("type":"deleted","amends":4)"})["score"]["home"], 1);
}

TEST_F(corrections, an_event_can_become_a_goal_or_cease_to_be_one) {
  after({R"("type":"shot")"});
  EXPECT_EQ(after({R"("type":"goal","team":"away","amends":1)"})["banner"]["text"], "Goal!");
  const json shown = after({R"("type":"shot","amends":1)"});
  EXPECT_EQ(shown["score"]["away"], 0);
  EXPECT_TRUE(shown["events"].empty());
  EXPECT_FALSE(shown.contains("banner"));
}

TEST_F(corrections, a_goal_is_disallowed_while_any_retraction_names_it_and_can_be_amended_meanwhile) {
  const auto score = [this](std::initializer_list<std::string_view> events) {
    return after(events)["score"].dump();
  };
  const std::string none = R"({"home":0,"away":0})";
  after({R"("type":"goal","team":"home")", R"("type":"retract","ref":1)", R"("type":"retract","ref":1)"});
  EXPECT_EQ(score({R"("type":"deleted","amends":2)"}), none);
  EXPECT_EQ(score({R"("type":"deleted","amends":1)", R"("type":"goal","team":"home","amends":1)"}), none);
  EXPECT_EQ(score({R"("type":"goal","team":"away","amends":1)"}), none);
  EXPECT_EQ(score({R"("type":"deleted","amends":3)"}), R"({"home":0,"away":1})");
}

TEST_F(corrections, a_shootout_or_a_figure_that_was_a_mistake_leaves_nothing_behind) {
  after({R"("type":"period","period":"shootout")",
         R"("type":"figures","figures":{"xg":{"home":0.5,"away":0}})"});
  after({R"("type":"goal","team":"home")", R"("type":"figures","figures":{"xg":{"home":50,"away":0}})"});
  const json shown =
      after({R"("type":"period","period":"extra_first","amends":1)", R"("type":"deleted","amends":4)"});
  EXPECT_EQ(shown["score"]["home"], 1);
  EXPECT_EQ(shown["banner"]["text"], "Goal!");
  EXPECT_FALSE(shown.contains("shootout"));
  EXPECT_EQ(shown["layer"]["home"], 0.5);
}

TEST_F(corrections, added_time_lasts_for_its_period_and_an_old_period_stays_over) {
  after({R"("type":"period","period":"first_half")", R"("type":"added_time","minutes":3)"});
  EXPECT_EQ(after({R"("type":"period","period":"first_half","amends":1)"})["added_minutes"], 3);
  const json shown = after(
      {R"("type":"period","period":"half_time")", R"("type":"period","period":"first_half","amends":1)"});
  EXPECT_EQ(shown["period"], "half_time");
  EXPECT_FALSE(shown.contains("added_minutes"));
  EXPECT_EQ(after({R"("type":"period","period":"first_half","amends":1)"})["period"], "half_time");
}

TEST_F(corrections, deleting_notices_brings_back_the_one_before_them) {
  after({R"("type":"added_time","minutes":3)", R"("type":"var")",
         R"("type":"figures","figures":{"xg":{"home":0.5,"away":0}})"});
  for (int mistakes = 0; mistakes < 2; ++mistakes) {
    const json wrong = after({R"("type":"added_time","minutes":8)", R"("type":"var","state":"over")",
                              R"("type":"figures","figures":{"xg":{"home":50,"away":0}})"});
    EXPECT_EQ(wrong["added_minutes"], 8);
    EXPECT_FALSE(wrong.contains("var_text"));
  }
  for (const int seq : {4, 5, 9, 6, 7, 8}) {
    after({R"("type":"deleted","amends":)" + std::to_string(seq)});
  }
  json shown = after({});
  EXPECT_EQ(shown["added_minutes"], 3);
  EXPECT_TRUE(shown.contains("var_text"));
  EXPECT_EQ(shown["layer"]["home"], 0.5);
  shown = after({R"("type":"deleted","amends":1)", R"("type":"deleted","amends":2)"});
  EXPECT_FALSE(shown.contains("added_minutes") || shown.contains("var_text"));
}

TEST_F(corrections, a_var_check_stays_over_for_as_long_as_its_retraction_stands) {
  after({R"("type":"goal","team":"home")", R"("type":"var")", R"("type":"retract","ref":1)"});
  EXPECT_FALSE(after({R"("type":"var","amends":2)"}).contains("var_text"));
  EXPECT_TRUE(after({R"("type":"deleted","amends":3)"}).contains("var_text"));
}

TEST_F(corrections, a_var_check_ends_with_its_verdict_or_by_itself) {
  after({R"("type":"goal","team":"home")"});
  for (const char* end : {R"("type":"var","state":"Complete")", R"("type":"retract","ref":1)",
                          R"("type":"period","period":"full_time")"}) {
    EXPECT_EQ(after({R"("type":"VAR")"})["var_text"], "Check in progress");
    EXPECT_FALSE(after({end}).contains("var_text")) << end;
  }
  after({R"("type":"var")"});
  EXPECT_FALSE(after({}, 301'000).contains("var_text"));
}

TEST_F(corrections, a_layer_shows_the_figure_that_was_supplied_last) {
  EXPECT_EQ(after({})["layer"].dump(), R"({"home":null,"away":null})");
  const json shown = after({R"("type":"figures","figures":{"xg":{"home":0.1,"away":0}})",
                            R"("type":"figures","figures":{"xG":{"home":1.236,"away":2}})",
                            R"("type":"figures","figures":{"shots":{"home":4,"away":4}})",
                            R"("type":"figures","figures":{"xg":{"home":0.2,"away":0}},"amends":1)"});
  EXPECT_EQ(shown["layer"].dump(), R"({"home":1.24,"away":2})");
  EXPECT_EQ(shown["title"], "xG");
  EXPECT_FALSE(shown.contains("tracking"));
  EXPECT_THAT(
      parse_events(R"({"seq":1,"time":1,"type":"figures","figures":{"xg":{"home":-1,"away":0}}})").error,
      ::testing::HasSubstr("totals from 0"));
}

}  // namespace
}  // namespace touchline::overlay
