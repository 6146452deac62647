#include <gtest/gtest.h>

#include "charts/plot.h"
#include "rehearsal/coordinator/message_cipher.h"
#include "rehearsal/load/clock_offset.h"
#include "rehearsal/report/report.h"

namespace touchline::rehearsal {
namespace {

TEST(Histogram, IsExactToASecondAndNeverFlattersAboveIt) {
  for (millis wait_ms = 0; wait_ms < 100000; wait_ms += 37) {
    histogram waits;
    waits.add(wait_ms);
    EXPECT_GE(waits.quantile(1), wait_ms);
    EXPECT_LE(waits.quantile(1), wait_ms <= 1000 ? wait_ms : wait_ms + wait_ms / 100);
  }
}

TEST(Headline, IsTheWorstTenSecondsAndNullOnceOverOneInAHundredNeverArrive) {
  counters worker;
  for (segment_number segment = 0; segment < 20; ++segment) {
    for (int viewer = 0; viewer < 100; ++viewer) {
      // Five segments in a row, astride any fixed ten seconds, each have two slow viewers.
      worker.time(timing::headline, segment >= 8 && segment < 13 && viewer < 2 ? 200 + viewer : 10, segment);
    }
  }
  wire::counters_delta sent;
  worker.drain(sent);
  counters all;
  all.merge(sent);
  EXPECT_EQ(worst_window_p99_ms(all, 20), 200);
  for (int lost = 0; lost < 6; ++lost) {
    EXPECT_TRUE(worst_window_p99_ms(all, 20));
    all.time(timing::headline, never, 19);
  }
  EXPECT_FALSE(worst_window_p99_ms(all, 20));
}

TEST(ClockOffset, TrustsTheQuickestTripAndNoticesAStep) {
  clock_offset clock;
  clock.sample(1000, 1140, 1100);
  clock.sample(2000, 2052, 2004);
  clock.sample(3000, 3060, 3200);
  EXPECT_EQ(clock.ahead_ms(), 50);
  EXPECT_EQ(clock.error_ms(), 3);
  clock.sample(4000, 9010, 4020);
  EXPECT_EQ(clock.ahead_ms(), 5000);
}

TEST(ClockOffset, FollowsDriftButNotAReadingThatWaitedInABurst) {
  clock_offset clock;
  clock.sample(1000, 1051, 1002);
  clock.sample(65'000, 65'540, 65'500);
  EXPECT_EQ(clock.ahead_ms(), 50);
  clock.sample(75'000, 75'058, 75'010);
  EXPECT_EQ(clock.ahead_ms(), 53);
}

TEST(Envelope, OpensOnlyUnderTheSameTokenAndDirection) {
  using enum message_cipher::direction;
  std::string sealed = message_cipher("token", to_worker).seal("the plan");
  EXPECT_EQ(sealed.find("plan"), std::string::npos);
  EXPECT_EQ(message_cipher("token", to_worker).open(sealed), "the plan");
  EXPECT_FALSE(message_cipher("other", to_worker).open(sealed));
  EXPECT_FALSE(message_cipher("token", to_coordinator).open(sealed));
  sealed.back() = static_cast<char>(~sealed.back());
  EXPECT_FALSE(message_cipher("token", to_worker).open(sealed));
  EXPECT_FALSE(message_cipher("token", to_worker).open(""));
}

TEST(Meters, AddUpOneMetricsSamples) {
  const std::string text = "# TYPE a_total counter\na_total{by=\"x y\"} 2\na_total 3\na_total_more 9\n";
  EXPECT_EQ(read_metric(text, "a_total"), 5);
  EXPECT_FALSE(read_metric(text, "b_total"));
}

TEST(Plot, KeepsNamesAsText) {
  const std::string html =
      charts::draw({"<b>", {{"<script>", {0, 1}, {1, std::nullopt}}}}, {{"<i>", 0, 1}}, 10);
  EXPECT_EQ(html.find("<script>"), std::string::npos);
  EXPECT_EQ(html.find("<i>"), std::string::npos);
  EXPECT_NE(html.find("&lt;script&gt;"), std::string::npos);
}

}  // namespace
}  // namespace touchline::rehearsal
