#include "ingest/poll_delay.h"

#include <gtest/gtest.h>

#include <random>

#include "ingest/capture_clock.h"

namespace touchline::ingest {
namespace {

TEST(poll_delay, forgets_a_stall) {
  poll_delay delay;
  EXPECT_EQ(delay.bound_ms(), 10'000);
  delay.observe(0, 2000);
  delay.observe(2000, 9000);
  EXPECT_EQ(delay.bound_ms(), 7000);
  for (millis at_ms = 9000; at_ms < 21'000; at_ms += 2000) {
    delay.observe(at_ms, at_ms + 2000);
  }
  EXPECT_EQ(delay.bound_ms(), 2000);
}

TEST(poll_delay, is_not_shortened_by_pauses_within_a_segment) {
  poll_delay delay;
  delay.observe(0, 6000);
  for (millis at_ms = 6000; at_ms < 10'000; at_ms += 500) {
    delay.observe(at_ms, at_ms + 500);
  }
  EXPECT_EQ(delay.bound_ms(), 6000);
}

TEST(poll_delay, counts_the_download_between_two_waits_even_if_it_pauses) {
  for (const millis frame_gap_ms : {20, 500}) {
    poll_delay delay;
    for (millis poll_ms = 0; poll_ms < 30'000; poll_ms += 6000) {
      for (millis at_ms = poll_ms; at_ms < poll_ms + 2000; at_ms += frame_gap_ms) {
        delay.observe(at_ms, at_ms + frame_gap_ms);
      }
      delay.observe(poll_ms + 2000, poll_ms + 6000);
    }
    EXPECT_EQ(delay.bound_ms(), 6000) << frame_gap_ms;
  }
}

// A frame is filmed at its media time, and listed when its segment ends. Each stall moves the polls' phase.
TEST(poll_delay, dates_no_frame_after_its_filming_and_recovers_from_each_stall) {
  constexpr millis frame_ms = 40;
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const millis segment_ms = 1000 * static_cast<millis>(1 + (seed % 10));
    capture_clock clock;
    poll_delay delay;
    millis heard_ms = segment_ms + (static_cast<millis>(random()) % segment_ms);
    millis now_ms = heard_ms;
    millis media_ms = 0;
    for (int poll = 1; poll <= 100; ++poll) {
      const millis first_ms = media_ms;
      for (; media_ms < now_ms / segment_ms * segment_ms; media_ms += frame_ms) {
        delay.observe(heard_ms, now_ms);
        clock.observe(media_ms + frame_ms, now_ms);
        heard_ms = now_ms;
      }
      const millis error_ms = clock.arrival_ms(first_ms) - delay.bound_ms() - first_ms;
      ASSERT_LE(error_ms, 0) << seed << " " << poll;
      if (poll % 25 == 0) {
        ASSERT_GE(error_ms, -segment_ms) << seed << " " << poll;
        now_ms += static_cast<millis>(random() % 9000);
      }
      now_ms += segment_ms;
    }
  }
}

}  // namespace
}  // namespace touchline::ingest
