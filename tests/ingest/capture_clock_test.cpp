#include "ingest/capture_clock.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace touchline::ingest {
namespace {

constexpr millis frame_ms = 40;

/// Frames up to that media time, each of which arrives when `arrival` says.
capture_clock after(millis end_ms, const std::function<millis(millis)>& arrival) {
  capture_clock clock;
  for (millis media_ms = 0; media_ms <= end_ms; media_ms += frame_ms) {
    clock.observe(media_ms, arrival(media_ms));
  }
  return clock;
}

TEST(CaptureClock, DatesABacklogByItsNewestFrame) {
  const auto probed = [](millis media_ms) { return std::max<millis>(media_ms, 5000); };
  EXPECT_FALSE(after(5000, probed).keeps_pace());
  EXPECT_TRUE(after(7100, probed).keeps_pace());
  EXPECT_EQ(after(7100, probed).arrival_ms(0), 0);
}

TEST(CaptureClock, IsNeverAheadWhileASlowStartIsMadeUp) {
  for (const millis percent : {10, 30, 60}) {
    const auto slow = [percent](millis media_ms) {
      return std::max(media_ms, 3000 + (media_ms * (100 - percent) / 100));
    };
    for (millis end_ms = 8000; end_ms < 40'000; end_ms += 2000) {
      EXPECT_LE(after(end_ms, slow).arrival_ms(end_ms - 2000), end_ms - 2000) << percent << " " << end_ms;
    }
    EXPECT_EQ(after(40'000, slow).arrival_ms(38'000), 38'000);
  }
}

TEST(CaptureClock, CatchesUpAfterAGapAndKeepsTheTimesBeforeIt) {
  for (const millis gap_ms : {400, 3000, 13'000, 600'000}) {
    const capture_clock clock =
        after(16'000, [gap_ms](millis media_ms) { return media_ms + (media_ms >= 10'000 ? gap_ms : 0); });
    EXPECT_NEAR(clock.arrival_ms(9960), 9960, 5);
    EXPECT_NEAR(clock.arrival_ms(10'000), 10'000 + gap_ms, 5);
  }
}

TEST(CaptureClock, CatchesUpAfterASpliceThoughTheSourceComesInUnevenBursts) {
  constexpr millis outage_ms = 30'000;
  capture_clock clock = after(9960, std::identity());
  clock.splice();
  for (millis media_ms = 10'000; media_ms <= 40'000; media_ms += frame_ms) {
    const millis burst = std::max<millis>(media_ms / 2000, 7) + 1;  // the first brings a backlog
    clock.observe(media_ms, outage_ms + (burst * 2000) + (burst % 3 * 300) - frame_ms);
    ASSERT_LE(clock.arrival_ms(media_ms), outage_ms + media_ms);
  }
  EXPECT_NEAR(clock.arrival_ms(9960), 9960, 20);
  EXPECT_NEAR(clock.arrival_ms(40'000), outage_ms + 40'000, 100);
}

TEST(CaptureClock, CatchesUpAfterTimestampsHaveStoodStill) {
  capture_clock clock;
  for (millis now_ms = 0; now_ms <= 50'000; now_ms += frame_ms) {
    clock.observe(now_ms - std::clamp<millis>(now_ms - 10'000, 0, 32'000), now_ms);
  }
  EXPECT_NEAR(clock.arrival_ms(9960), 9960, 5);
  EXPECT_NEAR(clock.arrival_ms(16'000), 48'000, 5);
}

TEST(CaptureClock, TakesNoQueueForAGap) {
  const auto stall = [](millis media_ms) {  // of 4 s, made up at a twentieth of real time
    return media_ms < 10'000 ? media_ms : std::max(media_ms, 14'000 + ((media_ms - 10'000) * 19 / 20));
  };
  const auto congestion = [](millis media_ms) {  // which builds up to 4 s, and stays
    return media_ms + std::clamp<millis>((media_ms - 10'000) / 2, 0, 4000);
  };
  const auto bursts = [](millis media_ms) { return ((media_ms / 6000) + 1) * 6000; };
  for (millis end_ms = 12'000; end_ms < 50'000; end_ms += 1000) {
    EXPECT_NEAR(after(end_ms, stall).arrival_ms(end_ms), end_ms, 50);
    EXPECT_NEAR(after(end_ms, congestion).arrival_ms(end_ms), end_ms, 50);
    EXPECT_LE(after(end_ms, bursts).arrival_ms(end_ms), end_ms + frame_ms);
  }
}

TEST(CaptureClock, FollowsASlowClock) {
  const auto slow = [](millis media_ms) { return media_ms + (media_ms / 2000); };
  EXPECT_NEAR(after(3'600'000, slow).arrival_ms(3'600'000), slow(3'600'000), 5);
}

}  // namespace
}  // namespace touchline::ingest
