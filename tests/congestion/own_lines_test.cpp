// Real video, with slow start and a line for each viewer.
#include <gtest/gtest.h>

#include "congestion/simulated_link.h"
#include "support/simulated_tcp.h"

namespace touchline::testing {
namespace {

struct own_lines : ::testing::TestWithParam<std::uint64_t> {
  void add(int count, const std::function<void(simulated_tcp&)>& vary = [](simulated_tcp&) {}) {
    for (int added = 0; added < count; ++added) {
      vary(link.add_client());
    }
  }
  /// An edge takes a longer wait for a measure of its link.
  void expect_link_taken_for_clear(int bursts = 6) {
    link.run(2);
    for (int burst = 0; burst < bursts; ++burst) {
      const auto seen = link.run(1);
      EXPECT_LT(seen.waiting_ms, 300);
      EXPECT_LT(seen.reported_queue_ms, 300);
    }
    EXPECT_FALSE(link.window().downloads().slowed && link.window().downloads().fastest_quarter_ms > 1000);
  }

  basic_simulated_link<simulated_tcp> link{GetParam(), 10'000};
};
INSTANTIATE_TEST_SUITE_P(seeds, own_lines, ::testing::Values(1, 2));

TEST_P(own_lines, slow_start_is_not_taken_for_loss) {
  add(30);
  expect_link_taken_for_clear();
}

TEST_P(own_lines, slow_lines_are_not_taken_for_a_full_link) {
  add(30, [](simulated_tcp& each) { each.line = {.mbit_s = 3, .depth_ms = 200}; });
  expect_link_taken_for_clear();
}

TEST_P(own_lines, radio_links_that_lose_packets_hold_up_nobody_even_if_all_have_them) {
  add(40, [](simulated_tcp& each) {
    each.loss_percent = 3;
    each.backs_off = false;
  });
  expect_link_taken_for_clear(15);
}

TEST_P(own_lines, a_third_of_viewers_with_very_bad_lines_hold_up_nobody) {
  add(40);
  add(20, [](simulated_tcp& each) {
    each.loss_percent = 25;
    each.backs_off = false;
  });
  expect_link_taken_for_clear();
}

TEST_P(own_lines, queues_on_some_viewers_lines_hold_up_nobody) {
  add(40);
  add(20, [](simulated_tcp& each) { each.hidden_delay_ms = 120; });
  expect_link_taken_for_clear();
}

TEST_P(own_lines, the_fastest_quarter_is_remembered_while_only_slow_viewers_download) {
  add(10);
  add(20, [](simulated_tcp& each) { each.line.mbit_s = 1; });
  link.run(2);
  link.world.run_for(3500);
  EXPECT_LT(link.window().downloads().fastest_quarter_ms, 500);
}

TEST_P(own_lines, a_link_that_a_few_large_segments_fill_slows_even_the_fastest) {
  link.link = {.mbit_s = 100, .depth_ms = 50};
  link.body_bytes = 1'500'000;
  for (int viewers = 0; viewers < 4; ++viewers) {
    add(1);
    link.run(1);
  }
  link.link.mbit_s = 25;
  link.run(2);
  EXPECT_TRUE(link.window().downloads().slowed);
  EXPECT_GT(link.window().downloads().fastest_quarter_ms + link.run(1).waiting_ms, 1200);
}

TEST_P(own_lines, a_full_link_is_still_kept_busy_and_drops_little) {
  link.link = {.mbit_s = 200, .depth_ms = 50};
  for (int step = 0; step < 6; ++step) {
    add(10);
    link.run(1);
  }
  const auto seen = link.run(4);
  EXPECT_LT(seen.longest_ms, 2000);  // the link alone takes 1,200
  EXPECT_LT(seen.dropped_share, 0.05);
}

TEST_P(own_lines, what_a_squeeze_taught_is_forgotten_by_the_clock) {
  add(30);
  const double at_first = link.window().window_bytes();
  link.link = {.mbit_s = 30, .depth_ms = 100};
  link.run(4);
  ASSERT_LT(link.window().window_bytes(), at_first / 2);
  link.link.mbit_s = 10'000;
  link.world.run_for(40'000);
  link.window().sending(link.clients[0], 0, 5000, congestion::traffic_class::other);
  EXPECT_EQ(link.window().queue_ms(), 0);
  EXPECT_LT(link.run(1).waiting_ms, 300);
}

TEST(sound, that_queues_behind_its_viewers_video_does_not_cut_the_window) {
  fake_world world(1);
  bottleneck link;
  congestion::send_window window(world[0]);
  const double at_first = window.window_bytes();
  std::deque<simulated_tcp> connections(6);
  world.run_for(1000);
  for (simulated_tcp& each : connections) {
    const bool video = &each == &connections.front();
    const std::size_t bytes = video ? 2'000'000 : 100'000;
    each.hidden_delay_ms = video ? 0 : 100;
    window.sending(each, 0, bytes,
                   video ? congestion::traffic_class::video : congestion::traffic_class::sound);
    each.send(world, link, world.now_ms(), bytes, [](double /*at_ms*/) {});
  }
  world.run_for(2000);
  EXPECT_GE(window.window_bytes(), at_first);
}

TEST(other_answers, take_half_of_the_time_at_most_and_leave_no_debt) {
  fake_world world(1);
  simulated_socket unread;
  unread.silent = true;
  bottleneck link;
  unread.send(world, link, 0, 1, [](double /*at_ms*/) {});
  congestion::send_window window(world[0], 100);
  window.expect(100, 250'000, 2000, 350);
  int open_ms = 0;
  for (int ms = 0; ms < 4000; ++ms) {
    for (int request = 0; request < 5; ++request) {
      window.sending(unread, 0, 1'000'000, congestion::traffic_class::other);
    }
    world.run_for(1);
    open_ms += window.is_open() ? 1 : 0;
  }
  EXPECT_GT(open_ms, 2000);
  world.run_for(200);
  EXPECT_TRUE(window.is_open());
}

}  // namespace
}  // namespace touchline::testing
