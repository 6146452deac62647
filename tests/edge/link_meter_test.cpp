#include "edge/delivery/link_meter.h"

#include <gtest/gtest.h>

namespace touchline::edge {
namespace {

struct measured_link : ::testing::Test, viewer_link {
  void defer_reading(millis /*for_ms*/, http::deferred /*which*/) override {}
  void limit_backlog(int /*connections*/, millis /*for_ms*/) override {}
  [[nodiscard]] bool saturated() const override { return false; }
  [[nodiscard]] http::drain_stats drain() const override { return stats; }

  /// 100 viewers get 500 KB each, and that much sound between them.
  placement::link_use burst(millis waiting_ms, millis drain_ms, std::uint64_t sound_bytes = 0) {
    for (int viewer = 0; viewer < 100; ++viewer) {
      meter.segment_sent(2000);
    }
    stats.total_bytes += 50'000'000 + sound_bytes;
    stats.large_bodies.bytes += 50'000'000;
    stats.large_bodies.bytes_that_waited += 50'000 * waiting_ms;
    stats.large_bodies.waiting_ms += waiting_ms;
    stats.busy_ms += drain_ms;
    stats.median_ms = drain_ms;
    return meter.take_window();
  }

  http::drain_stats stats;
  link_meter meter{*this};
};

TEST_F(measured_link, waiting_bodies_give_the_speed_and_all_bytes_count_against_it) {
  const placement::link_use use = burst(900, 1000, 5'000'000);
  EXPECT_TRUE(use.queued);
  EXPECT_EQ(use.busy_ms, 1100);
  EXPECT_EQ(use.viewers, 100);
}

TEST_F(measured_link, a_longer_time_to_drain_counts_but_slow_viewers_add_at_most_half) {
  EXPECT_EQ(burst(900, 1300).busy_ms, 1300);
  EXPECT_EQ(burst(900, 1900).busy_ms, 1500);
}

TEST_F(measured_link, large_bodies_that_did_not_wait_set_a_limit_only_if_they_are_very_slow) {
  EXPECT_EQ(burst(0, 400).busy_ms, 0);
  const placement::link_use use = burst(0, 1200);
  EXPECT_FALSE(use.queued);
  EXPECT_EQ(use.busy_ms, 1200);
}

}  // namespace
}  // namespace touchline::edge
