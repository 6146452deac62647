// Viewers of a ladder with separate sound, each with two connections over one line of its own, and what the
// edge takes its network to cost.
#include <gtest/gtest-spi.h>

#include "edge/load/link_estimate.h"
#include "support/simulated_tcp.h"

namespace touchline::testing {
namespace {

constexpr std::size_t sound_bytes = 33'000;

class real_audience : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  /// The worst so far.
  struct figures {
    double burst_ms = 0;  // that the link is thought to need, by the segments' waits or by their downloads
    double longest_ms = 0;
    std::uint64_t bytes = 0;
  };

  void add(int count, std::size_t video_bytes, millis least_mbit_s, millis most_mbit_s) {
    for (int added = 0; added < count; ++added) {
      viewer& each = viewers_.emplace_back();
      each.video.line = {.mbit_s = static_cast<double>(world.between(least_mbit_s, most_mbit_s)),
                         .depth_ms = static_cast<double>(world.between(100, 200))};
      each.sound.shared_line = &each.video.line;
      each.video.round_trip_ms = each.sound.round_trip_ms = world.between(20, 100);
      each.video_bytes = video_bytes;
      each.number = viewers_.size();
    }
  }

  /// Video waits for its overlay. Sound is asked for with it, or some time after it has begun.
  void play(int periods) {
    for (int period = 0; period < periods; ++period) {
      const millis base_ms = world.now_ms();
      for (viewer& each : viewers_) {
        ready_in(world.between(0, 20), {&each, true, base_ms});
        ready_in(world.between(0, 1) == 0 ? 0 : world.between(0, 300), {&each, false, base_ms});
      }
      for (int quarter = 0; quarter < 4; ++quarter) {
        send_for(segment_period_ms / 4);
        cost_.review_downloads();
        seen.burst_ms = std::max({seen.burst_ms, static_cast<double>(cost_.shared_download_ms()),
                                  cost_.worst_ms_per_viewer() * static_cast<double>(viewers_.size())});
      }
      cost_.end_period(viewers_.size());
    }
  }

  fake_world world{GetParam()};
  bottleneck link;
  figures seen;

 private:
  struct viewer {
    simulated_tcp video;
    simulated_tcp sound;
    std::size_t video_bytes = 0;
    std::uint32_t number = 0;
  };
  struct response {
    viewer* to = nullptr;
    bool video = false;
    millis base_ms = 0;
  };

  void ready_in(millis after_ms, const response& next) {
    world.at(world.now_ms() + after_ms, [this, next] { ready_.push_back(next); });
  }

  void send_for(millis span_ms) {
    for (millis ms = 0; ms < span_ms; ++ms) {
      world.run_for(1);
      for (; !ready_.empty() && window_.is_open(); ready_.pop_front()) {
        send(ready_.front());
      }
    }
  }

  void send(const response& next) {
    viewer& to = *next.to;
    simulated_tcp& connection = next.video ? to.video : to.sound;
    const std::size_t bytes = next.video ? to.video_bytes : sound_bytes;
    using enum congestion::traffic_class;
    window_.sending(connection, 0, bytes, next.video ? video : sound, to.number);
    connection.send(world, link, world.now_ms(), bytes, [this, next, bytes](double at_ms) {
      seen.longest_ms = std::max(seen.longest_ms, at_ms - static_cast<double>(next.base_ms));
      seen.bytes += bytes;
    });
    if (next.video) {
      cost_.segment_sent(segment_period_ms, viewers_.size());
    }
  }

  congestion::send_window window_{world[0]};
  edge::link_estimate cost_{window_};
  std::deque<viewer> viewers_;
  std::deque<response> ready_;
};
INSTANTIATE_TEST_SUITE_P(seeds, real_audience, ::testing::Range<std::uint64_t>(1, 4));

TEST_P(real_audience, sound_behind_its_own_video_on_slow_lines_is_not_taken_for_a_full_link) {
  for (int step = 0; step < 5; ++step) {
    add(30, 390'000, 5, 5);
    play(3);
  }
  EXPECT_EQ(seen.burst_ms, 0);
  EXPECT_LT(seen.longest_ms, 2000);
}

/// One of the five seeds in the first 30 that fail.
class rare_real_audience : public real_audience {};
INSTANTIATE_TEST_SUITE_P(seeds, rare_real_audience, ::testing::Values(5));

TEST_P(rare_real_audience, known_issue_video_behind_its_own_sound_on_slow_lines_gives_a_false_speed) {
  for (int step = 0; step < 5; ++step) {
    add(30, 390'000, 5, 5);
    play(3);
  }
  ASSERT_LT(seen.burst_ms, 600) << "joins stop at about 1,200";
  ASSERT_LT(seen.longest_ms, 2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.burst_ms, 0), "");
}

TEST_P(real_audience, the_wait_for_a_window_that_has_yet_to_grow_is_not_taken_for_the_links_speed) {
  add(250, 750'000, 10, 100);
  play(2);
  EXPECT_EQ(seen.burst_ms, 0);
  EXPECT_LT(seen.longest_ms, 2000);
}

TEST_P(real_audience, a_link_that_they_share_is_still_measured_and_drops_little) {
  link = {.mbit_s = 150, .depth_ms = 100};
  for (int step = 0; step < 5; ++step) {
    add(35, 100'000, 5, 100);
    play(2);
  }
  EXPECT_NEAR(seen.burst_ms, 1500, 400);  // the link alone takes 1,240
  EXPECT_LT(seen.longest_ms, 2000);
  EXPECT_LT(link.dropped_bytes, seen.bytes / 25);
}

TEST_P(real_audience, a_link_that_a_few_of_them_fill_is_seen_in_their_downloads) {
  link = {.mbit_s = 200, .depth_ms = 50};
  for (int step = 0; step < 5; ++step) {
    add(8, 750'000, 10, 100);
    play(2);
  }
  EXPECT_GT(seen.burst_ms, 1250);  // as long as the link alone takes
}

}  // namespace
}  // namespace touchline::testing
