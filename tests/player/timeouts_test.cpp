#include "player/timeouts.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "player/routes.h"

namespace touchline::player {
namespace {

using ::testing::ElementsAre;

/// A viewer 30 ms from an edge that answers every request on time.
struct Timeouts : ::testing::Test {
  /// Asks until the segment that appears at this time has come. Returns how many requests that took.
  int fetch(millis appears_ms) {
    constexpr millis round_trip_ms = 30;
    request_history history{.first_sent_ms = now_ms};
    for (int requests = 1;; ++requests) {
      const millis wait_ends_ms = now_ms + learnt.plan(now_ms, history).wait_ms;
      const bool ran_out = appears_ms > wait_ends_ms + round_trip_ms;
      if (edge_tells_age && appears_ms < now_ms) {
        history.age_ms = now_ms + round_trip_ms - appears_ms;
      }
      now_ms = ran_out ? wait_ends_ms + round_trip_ms : std::max(appears_ms, now_ms + round_trip_ms);
      learnt.answered(now_ms - wait_ends_ms, ran_out);
      if (!ran_out) {
        learnt.delivered(now_ms, history);
        return requests;
      }
      history.polled = true;
    }
  }
  /// Segments come every 2 s, every other one late by this much. Returns how many requests they took.
  int watch(int segments, millis jitter_ms = 0) {
    int requests = 0;
    for (int index = 0; index < segments; ++index) {
      requests += fetch(next_ms + index % 2 * jitter_ms);
      next_ms += segment_period_ms;
    }
    return requests;
  }
  /// How long after the next segment appears silence would be noticed.
  [[nodiscard]] millis detection_ms() const {
    return now_ms + learnt.plan(now_ms, {}).wait_ms + learnt.grace_ms() - next_ms;
  }

  timeouts learnt;
  bool edge_tells_age = false;
  millis now_ms = 1'000'000;
  millis next_ms = now_ms - 700;
};

TEST_F(Timeouts, SettleOnOneRequestASegmentAndNoticeSilenceSoon) {
  watch(4);
  EXPECT_EQ(watch(20), 20);
  EXPECT_LT(detection_ms(), 200);
}

TEST_F(Timeouts, ANewViewerWhoIsToldItsFirstSegmentsAgeNeedsOneExtraRequest) {
  edge_tells_age = true;
  EXPECT_EQ(watch(20), 21);
  EXPECT_LT(detection_ms(), 200);
}

TEST_F(Timeouts, ASlowCompositeIsNotTakenForALateSegment) {
  edge_tells_age = true;
  watch(1);
  next_ms += 250;
  watch(3);
  EXPECT_LT(detection_ms(), 200);
}

TEST_F(Timeouts, ALate204OrErrorDoesNotPutTheDeadlineOff) {
  watch(10);
  const request_plan plan = learnt.plan(next_ms + 1000, {.polled = true});
  EXPECT_EQ(plan.expected_ms - plan.overdue_ms, next_ms);
  EXPECT_EQ(plan.expected_ms + plan.wait_ms, next_ms + plain_deadline_ms);
  EXPECT_EQ(learnt.plan(next_ms + 5000, {.polled = true}).overdue_ms, 0) << "the encoder has stopped";
}

TEST_F(Timeouts, WidenWhileSegmentsAreUnevenAndNarrowAfterwards) {
  watch(10);
  watch(10, 500);
  EXPECT_EQ(watch(20, 500), 20);
  EXPECT_GT(detection_ms(), 500);
  watch(30);
  EXPECT_LT(detection_ms(), 200);
}

TEST_F(Timeouts, FindTheNewPhaseAfterAnEncoderRestart) {
  watch(10);
  next_ms += 7300;
  watch(2);
  EXPECT_EQ(watch(10), 10);
  EXPECT_LT(detection_ms(), 200);
}

TEST_F(Timeouts, AreNeverSlowToNoticeSilenceAfterAJoinOrABacklog) {
  watch(1);
  EXPECT_LT(detection_ms(), 200);
  watch(10);
  now_ms = next_ms + 6900;  // the encoder held four segments back
  for (int segment = 0; segment < 10; ++segment) {
    watch(1);
    EXPECT_LT(detection_ms() - std::max<millis>(now_ms - next_ms, 0), 1200) << segment;
  }
  EXPECT_LT(detection_ms(), 200);
}

TEST(Routes, TryASuspectSitesOtherUrlsLastForAWhileAndThoseThatFailedLastForGood) {
  routes urls;
  for (const char* machine : {"a1", "b1", "a2", "c1", "b2", "d1"}) {
    urls.add(machine, std::string(1, *machine));
  }
  EXPECT_THAT(urls.fallbacks(0), ElementsAre("b1", "c1", "b2", "d1", "a2"));
  urls.fail_over(0);
  urls.fail_over(1);
  EXPECT_EQ(urls.current(), "c1");
  EXPECT_THAT(urls.fallbacks(2), ElementsAre("d1", "a2", "b2", "a1", "b1"));
  EXPECT_THAT(urls.fallbacks(60'000), ElementsAre("a2", "b2", "d1", "a1", "b1"));
}

TEST(Routes, LearnTheSiteOfAMachineThatARedirectNamed) {
  routes urls;
  urls.add("a1", "a");
  urls.add("b1", "b");
  urls.move_to("a2");
  urls.served("a");
  EXPECT_THAT(urls.fallbacks(0), ElementsAre("b1", "a1"));
}

TEST(Routes, KeepAMachineThatARedirectNamedOnceItHasServed) {
  routes urls;
  urls.add("a1", "a");
  urls.move_to("a2");
  urls.served("a");
  urls.fail_over(0);
  urls.fail_over(1);
  EXPECT_EQ(urls.current(), "a2");
}

}  // namespace
}  // namespace touchline::player
