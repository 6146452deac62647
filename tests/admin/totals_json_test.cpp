#include "admin/totals_json.h"

#include <gtest/gtest.h>

#include "sessions/model/receipt_window.h"

namespace touchline::admin {
namespace {

model::match_info match_ended_at(millis ended_ms) {
  model::match_info match;
  match.mutable_choices()->add_sponsors("aurora");
  match.mutable_choices()->add_sponsors("kestrel");
  match.set_ended_ms(ended_ms);
  return match;
}

TEST(TotalsJson, SettleOnlyOnceNoReceiptCanStillArrive) {
  constexpr millis end_ms = 1800000000000;
  constexpr millis minute_ms = 60000;
  EXPECT_FALSE(sessions::totals_settled(match_ended_at(0), end_ms));
  EXPECT_FALSE(sessions::totals_settled(match_ended_at(end_ms), end_ms + 60 * minute_ms));
  EXPECT_TRUE(sessions::totals_settled(match_ended_at(end_ms), end_ms + 62 * minute_ms));
}

TEST(TotalsJson, StretchesLeaveTheTotalAsItIsAndNeverAddUpToLess) {
  model::match_info match = match_ended_at(0);
  match.add_stretch_starts_ms(0);
  EXPECT_EQ(survey_json(match, {{2}, 7}, {{3}}).value()["total"], 2);
  EXPECT_EQ(survey_json(match, {{2}, 7}, {{1}}), std::nullopt);
  EXPECT_EQ(survey_json(match, {}, {{1}}).value()["total"], 1) << "what is left after a loss";
}

TEST(TotalsJson, SayWhichMatchAsOfWhenAndWhetherFinal) {
  model::match_info match = match_ended_at(5);
  match.set_name("semi");
  EXPECT_EQ(totals_json(match, {{1}, 7, true}).value(), util::json::parse(R"(
    {"total": 1, "sponsors": {"aurora": 1}, "match": "semi", "complete_as_of": 7, "final": true})"));
  EXPECT_FALSE(totals_json(match, {{1, 2, 3}}).has_value());  // the third sponsor has not reached this node
}

TEST(TotalsJson, StretchesCoverEverySegmentOnce) {
  model::match_info match = match_ended_at(0);
  match.add_stretch_starts_ms(0);
  EXPECT_FALSE(
      stretches_json(match, {{}, {2, 5}}).has_value());  // the second's start has not reached this node
  match.add_stretch_starts_ms(900'000);
  EXPECT_EQ(stretches_json(match, {{}, {2, 5}}).value(), util::json::parse(R"([
    {"first": 0, "last": 149, "from_ms": 0, "total": 0, "sponsors": {}},
    {"first": 150, "last": 299, "from_ms": 900000, "total": 7, "sponsors": {"aurora": 2, "kestrel": 5}}])"));
}

}  // namespace
}  // namespace touchline::admin
