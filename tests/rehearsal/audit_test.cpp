// What only the coordinator can see: totals, and overlays from every worker side by side.
#include <gtest/gtest.h>

#include "ads/tracking.h"
#include "rehearsal/checker/impression_audit.h"
#include "rehearsal/checker/overlay_register.h"
#include "rehearsal/small_cluster.h"

namespace touchline::rehearsal {
namespace {

/// Ten impressions of aurora are acknowledged in second 1, and confirmed in second 3.
struct Audit : ::testing::Test {
  Audit() {
    tell_start(facts);
    results.add(count::acknowledged, 0, 10);
    results.add(count::acknowledged_at, 10, 10);
    results.add(count::confirmed_at, 30, 10);
  }

  void read(millis at_ms, std::uint64_t total, millis age_ms = 500, node_index node = 0,
            const std::string& sponsor = "aurora") {
    audit.take({node,
                kick_off_ms + at_ms,
                kick_off_ms + at_ms + 1,
                total,
                kick_off_ms + at_ms - age_ms,
                {{sponsor, total}}});
  }
  std::string verdict() {
    audit.conclude();
    return broken(results);
  }

  name_table names{small_cluster(), small_catalogue()};
  match_facts facts;
  counters results;
  impression_audit audit{names, facts, results, 0};
};

TEST_F(Audit, AnAdsEventMustBeCountedAsOftenAsItWasAcknowledged) {
  wire::update update;
  update.mutable_ad_break()->add_creatives_s(30);
  facts.apply(update);
  results.add(count::ad_events, first_ad_counter, 3);
  const auto with_starts = [this](std::uint64_t starts) {
    const millis at_ms = kick_off_ms + 9000;
    audit.take({0,
                at_ms,
                at_ms,
                10,
                at_ms,
                {{"aurora", 10}},
                {{"ad-0",
                  {{"start", starts},
                   {"first_quartile", 0},
                   {"midpoint", 0},
                   {"third_quartile", 0},
                   {"complete", 0}}}}});
    return verdict();
  };
  with_starts(3);
  EXPECT_EQ(results.violations(), 0);
  EXPECT_TRUE(with_starts(4).starts_with("impressions"));
}

TEST_F(Audit, PassesTotalsThatLagButAreRight) {
  read(2000, 7);
  read(4000, 4, 2000, 1);
  read(5000, 10);
  EXPECT_EQ(verdict(), "none");
  EXPECT_EQ(audit.lag_max_ms(), 2000);
}

TEST_F(Audit, CatchesOneThatCountsAsDeliveredAndAsAcknowledged) {
  results.add(count::answers, 1, 12);
  results.add(count::joins);
  const auto verdict_on = [this](std::uint64_t delivered) {
    audit.take(
        {0, kick_off_ms + 5000, kick_off_ms + 5001, 10, kick_off_ms + 4500, {{"aurora", 10}}, {}, delivered});
    return verdict();
  };
  EXPECT_EQ(verdict_on(3), "none");
  EXPECT_EQ(verdict_on(4), "impressions 1");
}

TEST_F(Audit, CatchesOneLost) {
  read(3000, 9);
  EXPECT_EQ(verdict(), "impressions 1");
}

TEST_F(Audit, CatchesOneCountedTwiceEvenIfItIsMendedLater) {
  read(4000, 11, 500, 1);
  read(5000, 10);
  EXPECT_EQ(verdict(), "impressions 1");
}

TEST_F(Audit, CatchesOneCountedBeforeItWasAcknowledged) {
  read(600, 1);
  read(5000, 10);
  EXPECT_EQ(verdict(), "impressions 1");
}

TEST_F(Audit, CatchesAFalseClaimToBeComplete) {
  read(4000, 9);
  read(5000, 10);
  EXPECT_EQ(verdict(), "impressions 1");
}

TEST_F(Audit, CatchesATotalThatFallsUnlessTheNodeRestarted) {
  read(2000, 7);
  read(2100, 6);
  EXPECT_EQ(broken(results), "impressions 1");
  broadcast_fault(facts, 0, kick_off_ms + 2150);
  read(2200, 5);
  EXPECT_EQ(broken(results), "impressions 1");
}

TEST_F(Audit, CatchesTheWrongSponsor) {
  read(5000, 10, 500, 0, "kestrel");
  EXPECT_EQ(verdict(), "impressions 2");
}

TEST_F(Audit, CatchesTotalsThatAreOldOrUnreadableForThirtySeconds) {
  read(40000, 10, 30001);
  audit.take_silence(kick_off_ms + 41000);
  EXPECT_EQ(verdict(), "impressions 2");
}

TEST_F(Audit, CatchesAnAcknowledgementThatIsNeverConfirmed) {
  results.add(count::acknowledged);
  results.add(count::acknowledged_at, 10);
  read(5000, 11);
  EXPECT_EQ(verdict(), "impressions 1");
}

TEST_F(Audit, WithAWorkersRecordsMissingATotalCanOnlyBeTooLow) {
  read(9000, 25);
  audit.conclude(false);
  EXPECT_EQ(broken(results), "none");
  read(10'000, 9, 500, 1);
  audit.conclude(false);
  EXPECT_EQ(broken(results), "impressions 1");
}

TEST_F(Audit, ComparesASessionsRunsHoweverTheyAreSplit) {
  wire::session_record session;
  wire::run& run = *session.add_runs();
  run.set_first(3);
  run.set_last(9);
  run.set_sponsor("aurora");
  audit.check_session(
      session,
      R"({"runs":[{"first":6,"last":9,"sponsor":"aurora"},{"first":3,"last":5,"sponsor":"aurora"}]})");
  EXPECT_EQ(broken(results), "none");
  audit.check_session(
      session,
      R"({"runs":[{"first":3,"last":5,"sponsor":"aurora"},{"first":5,"last":9,"sponsor":"aurora"}]})");
  audit.check_session(session, R"({"runs":[{"first":3,"last":9,"sponsor":"kestrel"}]})");
  audit.check_session(session, "");
  EXPECT_EQ(broken(results), "impressions 3");
}

struct Register : ::testing::Test {
  bool see(segment_number segment, site_id site, std::uint64_t digest, std::uint64_t feed_seq,
           std::uint64_t choice = 0) {
    wire::overlay_seen seen;
    seen.set_segment(segment);
    seen.set_site(site);
    seen.set_digest(digest);
    seen.set_feed_seq(feed_seq);
    seen.set_combination(choice);
    return overlays.enter(seen, true);
  }

  name_table names{small_cluster(), small_catalogue()};
  counters results;
  overlay_register overlays{names, results};
};

TEST_F(Register, HasEachProofCheckedOnceAndCountsEachSiteOnce) {
  EXPECT_TRUE(see(0, 0, 77, 5));
  EXPECT_FALSE(see(0, 1, 77, 5));
  EXPECT_FALSE(see(0, 1, 77, 5));
  EXPECT_EQ(overlays.overlays(), 1);
  EXPECT_EQ(overlays.servings(), 2);
  EXPECT_EQ(broken(results), "none");
}

TEST_F(Register, CatchesAnOverlayThatDiffersBySite) {
  see(0, 0, 77, 5);
  see(0, 1, 78, 5);
  EXPECT_EQ(broken(results), "bytes 1");
}

TEST_F(Register, CatchesAPrefixThatDiffersByViewerOrFalls) {
  see(1, 0, 77, 5);
  see(1, 0, 78, 6, 1);
  see(2, 0, 79, 4);
  see(0, 0, 80, 6);
  EXPECT_EQ(broken(results), "events 3");
}

}  // namespace
}  // namespace touchline::rehearsal
