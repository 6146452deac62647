#include "admin/totals_json.h"

#include <gtest/gtest.h>

namespace touchline::admin {
namespace {

model::match_info match_ended_at(millis ended_ms) {
  model::match_info match;
  match.mutable_choices()->add_sponsors("aurora");
  match.mutable_choices()->add_sponsors("kestrel");
  match.set_ended_ms(ended_ms);
  return match;
}

TEST(TotalsJson, AreFinalOnlyOnceNoReceiptCanStillArrive) {
  constexpr millis end_ms = 1800000000000;
  constexpr millis minute_ms = 60000;
  EXPECT_EQ(totals_json(match_ended_at(0), {{1}, end_ms})["final"], false);
  EXPECT_EQ(totals_json(match_ended_at(end_ms), {{1}, end_ms + 60 * minute_ms})["final"], false);
  EXPECT_EQ(totals_json(match_ended_at(end_ms), {{1}, end_ms + 62 * minute_ms})["final"], true);
}

TEST(TotalsJson, StretchesCoverEverySegmentOnce) {
  EXPECT_EQ(stretches_json(match_ended_at(0), {{}, {2, 5}}), util::json::parse(R"([
    {"first": 0, "last": 149, "total": 0, "sponsors": {}},
    {"first": 150, "last": 299, "total": 7, "sponsors": {"aurora": 2, "kestrel": 5}}])"));
}

}  // namespace
}  // namespace touchline::admin
