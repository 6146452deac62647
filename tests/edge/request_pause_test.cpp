#include "edge/delivery/request_pause.h"

#include "edge/simulated_crowd.h"

namespace touchline::testing {
namespace {

struct request_pause : ::testing::Test {
  /// Publishes a segment after that long, and returns its period.
  millis period_after(millis gap_ms) {
    world.run_for(gap_ms);
    feed.publish(1);
    return edge::steady_period_ms(feed.match(1), feed.match(1).next() - 1);
  }
  model::seal& newest() {
    return std::const_pointer_cast<feed::held_seal>(feed.match(1).seals.back())->sealed;
  }

  fake_world world{1};
  fake_feed feed{world[0]};
};

TEST_F(request_pause, is_only_for_the_newest_segment_of_an_encoder_that_keeps_time) {
  EXPECT_EQ(period_after(0), 0);
  EXPECT_EQ(period_after(2000), 2000);
  EXPECT_EQ(edge::steady_period_ms(feed.match(1), 0), 0);
  EXPECT_EQ(period_after(3500), 0);
  EXPECT_EQ(period_after(500), 0);
  EXPECT_EQ(period_after(2300), 2000);
  newest().add_parts();
  EXPECT_EQ(edge::steady_period_ms(feed.match(1), feed.match(1).next() - 1), 0);
}

TEST_F(request_pause, goes_by_the_shorter_of_the_last_two_segments) {
  period_after(0);
  newest().set_duration_ms(600);
  EXPECT_EQ(period_after(2000), 600);
}

TEST_F(request_pause, spreads_viewers_over_the_second_quarter_of_the_period) {
  std::array<int, 5> by_100_ms{};
  for (std::uint64_t viewer = 0; viewer < 1000; ++viewer) {
    ++by_100_ms.at(std::min<millis>(edge::request_pause_ms(2000, 200, viewer) + 200 - 500, 499) / 100);
    EXPECT_LE(edge::request_pause_ms(2000, 0, viewer), 1000);
    EXPECT_EQ(edge::request_pause_ms(2000, 1000, viewer), 0);
    EXPECT_EQ(edge::request_pause_ms(0, 0, viewer), 0);
  }
  EXPECT_GT(std::ranges::min(by_100_ms), 150);
}

TEST_F(request_pause,
       keeps_requests_out_of_the_burst_and_each_receipt_is_still_confirmed_in_the_next_answer) {
  constexpr std::uint32_t viewers = 600;
  simulated_crowd crowd({.sites = 3});
  const auto held_after = [&](millis span_ms) {
    crowd.servers.world.run_for(span_ms);
    std::size_t held = 0;
    for (simulated_edge& each : crowd.servers.edges) {
      each.core.context().viewers.for_each([&](const placement::viewer_slot& place) {
        held += each.core.context().viewers.find(place.session.session)->requests;
        return true;
      });
    }
    return held;
  };
  crowd.join(viewers, 2000);
  const std::uint64_t segments = crowd.run_s(12).segments;
  EXPECT_EQ(held_after(450), 0);
  EXPECT_EQ(crowd.receipts_confirmed, segments);
  EXPECT_EQ(held_after(750), viewers);
}

}  // namespace
}  // namespace touchline::testing
