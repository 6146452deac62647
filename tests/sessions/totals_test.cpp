#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "sessions/totals/totals_aggregator.h"

namespace touchline::sessions {
namespace {

constexpr millis now_ms = 1'800'000'000'000;
constexpr match_id match = 3;

wire::report report_of(shard_id shard, std::uint64_t count, millis as_of_ms) {
  wire::report report;
  wire::statement& statement = (*report.mutable_shards())[shard];
  statement.set_as_of_ms(as_of_ms);
  statement.set_omitted_as_of_ms(as_of_ms);
  wire::row& row = (*statement.mutable_matches())[match];
  row.add_by_sponsor(count);
  row.set_as_of_ms(as_of_ms);
  return report;
}

std::optional<totals> shown(totals_aggregator& origin, std::size_t shards, millis at_ms = now_ms) {
  origin.publish(shards, at_ms);
  return origin.totals().totals_of(match, at_ms);
}

RC_GTEST_PROP(Totals, AreTheSumOfEachShardsBestRowInAnyOrder,
              (const std::vector<std::pair<bool, std::uint8_t>>& rows)) {
  totals_aggregator origin;
  origin.take(report_of(0, 0, now_ms), now_ms);
  origin.take(report_of(1, 0, now_ms), now_ms);
  std::array<std::uint64_t, 2> best{};
  for (const auto& [second, count] : rows) {
    const shard_id shard = second ? 1 : 0;
    origin.take(report_of(shard, count, now_ms), now_ms);
    best[shard] = std::max<std::uint64_t>(best[shard], count);
    const std::vector<std::uint64_t> counts = shown(origin, 2)->by_sponsor;
    RC_ASSERT(std::reduce(counts.begin(), counts.end()) == best[0] + best[1]);
  }
}

TEST(Totals, AreUnknownUntilEveryShardIsHeardOfAndAsOldAsTheOldest) {
  totals_aggregator origin;
  origin.take(report_of(0, 5, now_ms), now_ms);
  EXPECT_FALSE(shown(origin, 2));
  origin.take(report_of(1, 7, now_ms - 3000), now_ms);
  EXPECT_EQ(shown(origin, 2)->complete_as_of_ms, now_ms - 3000);
  EXPECT_EQ(origin.publish(2, now_ms).overdue_shards(0), 1);
  EXPECT_FALSE(shown(origin, 2, now_ms + 27'000));
}

TEST(Totals, DoNotAgeWhenAWokenReplicaReportsWithAnOldDate) {
  totals_aggregator origin;
  origin.take(report_of(0, 5, now_ms), now_ms);
  origin.take(report_of(0, 6, now_ms - 12'000), now_ms);
  EXPECT_EQ(shown(origin, 1)->complete_as_of_ms, now_ms);
}

TEST(Totals, NeitherImpressionsNorAdEventsFallBecauseTheOthersRose) {
  monotonic_totals edge;
  using counts = std::pair<std::uint64_t, std::uint64_t>;
  const auto shown_after = [&](counts stated, millis as_of_ms, millis at_ms) {
    wire::statement statement = report_of(0, stated.first, now_ms + as_of_ms).shards().at(0);
    auto& by_sponsor = *(*statement.mutable_matches())[match].mutable_by_sponsor();
    by_sponsor.Resize(1000, 0);
    by_sponsor.Add(stated.second);
    edge.take(statement, now_ms + at_ms);
    return counts(edge.counts_of(match)->front(), edge.counts_of(match)->back());
  };
  EXPECT_EQ(shown_after({352, 4}, 0, 2000), counts(352, 4));
  EXPECT_EQ(shown_after({347, 20}, 0, 2100), counts(352, 4));
  EXPECT_EQ(shown_after({360, 3}, 500, 2200), counts(352, 4));
  EXPECT_EQ(shown_after({360, 20}, 500, 2300), counts(360, 20));
  EXPECT_EQ(shown_after({359, 21}, 2400, 4000), counts(359, 21)) << "a segment has changed its receipt";
}

TEST(Totals, RowsThatOvertakeEachOtherAreNoLossButRowsThatStayShortAre) {
  std::uint64_t lost = 0;
  totals_aggregator origin([&](const cluster::loss& loss) { lost += loss.impressions(); });
  const auto lost_after = [&](std::uint64_t count, millis at_ms) {
    origin.take(report_of(0, count, now_ms + at_ms), now_ms + at_ms);
    return lost;
  };
  EXPECT_EQ(lost_after(9, 0), 0);
  EXPECT_EQ(lost_after(8, 500), 0);
  EXPECT_EQ(lost_after(9, 1500), 0);
  EXPECT_EQ(lost_after(2, 3000), 0);
  EXPECT_EQ(lost_after(3, 5000), 6);
  EXPECT_EQ(lost_after(20, 6000), 6);
  EXPECT_FALSE(shown(origin, 1, now_ms + 6000));
}

TEST(Totals, BelowWhatWasSeenBeforeARestartAreNeverShownAndSoonCountAsALoss) {
  std::uint64_t lost = 0;
  totals_aggregator origin([&](const cluster::loss& loss) { lost += loss.impressions(); });
  origin.expect_at_least(match, 9, now_ms);
  for (const millis at_ms : {0, 1000, 2000, 3000}) {
    origin.take(report_of(0, 4, now_ms + at_ms), now_ms + at_ms);
    EXPECT_FALSE(shown(origin, 1, now_ms + at_ms));
    EXPECT_EQ(lost, at_ms < 2000 ? 0 : 5);
  }
}

TEST(Totals, AreUnknownWithoutAMap) {
  totals_aggregator origin;
  origin.take(report_of(0, 5, now_ms), now_ms);
  EXPECT_FALSE(shown(origin, 0));
}

TEST(Totals, StayReadableWhileANewShardHasNotReported) {
  totals_aggregator origin;
  origin.take(report_of(0, 5, now_ms), now_ms);
  ASSERT_TRUE(shown(origin, 1));
  origin.take(report_of(0, 6, now_ms + 1000), now_ms + 1000);
  EXPECT_EQ(shown(origin, 2, now_ms + 1000)->complete_as_of_ms, now_ms);
}

TEST(Totals, ARowOfZeroIsDatedByAStatementThatLeavesItOutButNotByOneThatHidesIt) {
  monotonic_totals rows;
  rows.take(report_of(0, 0, now_ms).shards().at(0), now_ms);
  wire::statement later;
  later.set_as_of_ms(now_ms + 1000);
  rows.take(later, now_ms + 1000);
  EXPECT_EQ(rows.as_of_ms(match), now_ms + 1000);
  later.set_as_of_ms(now_ms + 2000);
  (*later.mutable_matches())[match] = {};
  rows.take(later, now_ms + 2000);
  EXPECT_EQ(rows.as_of_ms(match), now_ms + 1000);
}

TEST(Totals, AnOmittedRowThatDiffersIsNotTakenForFresh) {
  monotonic_totals rows;
  rows.take(report_of(0, 5, now_ms).shards().at(0), now_ms);
  for (const std::uint64_t count : {6, 5}) {
    wire::statement later;
    later.set_as_of_ms(now_ms + 1000);
    later.set_omitted_as_of_ms(now_ms + 1000);
    omit_row(later, match, row_digest(match, report_of(0, count, 0).shards().at(0).matches().at(match)));
    rows.take(later, now_ms + 1000);
    EXPECT_EQ(rows.as_of_ms(match), count == 5 ? now_ms + 1000 : now_ms);
    EXPECT_EQ(rows.as_of_ms(match - 1), rows.as_of_ms(match));
    EXPECT_EQ(rows.as_of_ms(match + 1), now_ms + 1000);
  }
}

}  // namespace
}  // namespace touchline::sessions
