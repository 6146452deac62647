#include "ctl/table.h"

#include <gtest/gtest.h>

namespace touchline::ctl {
namespace {

TEST(Table, CsvKeepsFormulasAsTextAndNumbersAsNumbers) {
  const auto totals = util::json::parse(
      R"({"sponsors": {"=1+1": 1, " @sum": 2, "-x": 3, "a,\"b\"": 4, "x;=2": 5, "Señor": 6500000000}})");
  EXPECT_EQ(sponsor_table(totals).to_csv(),
            "sponsor,impressions\r\n'=1+1,1\r\n' @sum,2\r\n'-x,3\r\n\"a,\"\"b\"\"\",4\r\n\"x;=2\",5\r\n"
            "Señor,6500000000\r\n");
}

TEST(Table, APartialBillHasNoDate) {
  const auto totals =
      util::json::parse(R"({"sponsors": {"a": 7}, "match": "cup", "complete_as_of": 0, "final": false})");
  EXPECT_EQ(with_bill_columns(sponsor_table(totals), totals).to_csv(),
            "sponsor,impressions,match,complete_as_of,final\r\na,7,cup,,false\r\n");
}

TEST(Table, EveryBillListsAdsAfterItsOtherColumns) {
  const auto totals = util::json::parse(R"({"match": "cup", "complete_as_of": 0, "final": true,
      "sponsors": {"a": 7}, "ads": {"boots": {"start": 3}},
      "stretches": [{"first": 0, "last": 149, "from_ms": 0, "sponsors": {}, "ads": {"boots": {"start": 3}}}],
      "sessions": [{"session": "s", "runs": [],
                    "ads": [{"first": 4, "last": 4, "creative": "boots", "events": ["start", "midpoint"]}]}]})");
  EXPECT_EQ(with_bill_columns(sponsor_table(totals), totals).to_csv(),
            "sponsor,impressions,match,complete_as_of,final,ad,event,count\r\n"
            "a,7,cup,,true,,,\r\n,0,cup,,true,boots,start,3\r\n");
  EXPECT_TRUE(stretch_table(totals).to_csv().ends_with("count\r\n0,149,0,,0,boots,start,3\r\n"));
  EXPECT_TRUE(session_table(totals, true)
                  .to_csv()
                  .ends_with("count\r\ns,4,4,,0,boots,start,1\r\ns,4,4,,0,boots,midpoint,1\r\n"));
}

TEST(Table, TextIsAlignedAndCannotSteerATerminal) {
  const table rows{{"name", "n"}, {{"a\x1b[2J", 12}, {"b", nullptr}}};
  EXPECT_EQ(rows.to_text(), "name    n\na?[2J  12\nb       -\n");
}

TEST(Table, LoadIsAgainstTheRealLimit) {
  const auto figures = util::json::parse(R"({"name": "s0", "state": "slow", "machines": 2, "machines_up": 2,
      "viewers": 120, "capacity": 4000, "limit": 150, "wait_p99_ms": 600, "delay_ms": 710, "short_of": "network",
      "plain_share": 0, "refused_per_s": 0, "feed_lag_ms": 9})");
  EXPECT_EQ(
      status_table({{"sites", util::json::array()}, {"network", figures}}).to_csv(),
      "site,state,machines,viewers,capacity,wait_p99_ms,plain_percent,refused_per_s,feed_lag_ms,"
      "limit,load_percent,delay_ms,short_of\r\n(all),slow,2/2,120,4000,600,0.0,0,9,150,80,710,network\r\n");
}

TEST(Table, StretchesHaveARowASponsor) {
  const auto totals = util::json::parse(
      R"({"stretches": [{"first": 150, "last": 299, "from_ms": 900000, "sponsors": {"a": 7, "b": 0}}]})");
  EXPECT_EQ(
      stretch_table(totals).to_csv(),
      "first_segment,last_segment,from_minute,sponsor,impressions\r\n150,299,15,a,7\r\n150,299,15,b,0\r\n");
}

TEST(Table, ABillByDeliveriesHasALastColumnForTheBasis) {
  const util::json totals = util::json::parse(R"({"match": "final", "complete_as_of": 0, "final": true,
      "billing": "delivered", "sponsors": {"zest": 5}, "delivered": {"sponsors": {"zest": 3}},
      "redirected": {"sponsors": {"aurora": 2}}})");
  EXPECT_EQ(with_bill_columns(on_each_basis(totals, sponsor_table), totals).to_csv(),
            "sponsor,impressions,match,complete_as_of,final,basis\r\n"
            "zest,5,final,,true,acknowledged\r\nzest,3,final,,true,delivered\r\naurora,2,final,,true,"
            "redirected\r\n");
  util::json unread = totals;
  unread["delivered"] = nullptr;
  EXPECT_THROW(on_each_basis(unread, sponsor_table), std::runtime_error);
  unread.erase("billing");
  EXPECT_EQ(on_each_basis(unread, sponsor_table).to_csv(), "sponsor,impressions\r\nzest,5\r\n");
}

}  // namespace
}  // namespace touchline::ctl
