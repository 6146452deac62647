#include <gtest/gtest-spi.h>

#include "congestion/simulated_link.h"

namespace touchline::testing {
namespace {

struct shared_link : ::testing::TestWithParam<std::uint64_t> {
  /// Lets the window settle, as it does while an audience builds.
  simulated_link::figures settled(int clients,
                                  const std::function<void(simulated_link::client&, int)>& vary) {
    for (int index = 0; index < clients; ++index) {
      vary(link.add_client(), index);
    }
    link.run(3);
    return link.run(10);
  }
  simulated_link::figures settled(int clients) {
    return settled(clients, [](simulated_link::client&, int) {});
  }

  simulated_link link{GetParam(), 400};
};
INSTANTIATE_TEST_SUITE_P(seeds, shared_link, ::testing::Values(1, 2, 3));

TEST_P(shared_link, a_link_that_is_80_percent_full_stays_busy_with_a_short_queue) {
  const auto seen = settled(160);
  EXPECT_LT(seen.longest_ms, 1700);
  EXPECT_LT(seen.queue_ms, 80);
  EXPECT_NEAR(seen.link_mbit_s, 400, 30);
}

TEST_P(shared_link, the_same_holds_for_other_sizes_and_speeds) {
  for (const auto& [bytes, mbit_s] : {std::pair(20'000, 50), {100'000, 200}, {2'000'000, 10'000}}) {
    simulated_link other(GetParam(), mbit_s);
    other.body_bytes = bytes;
    while (std::cmp_less(other.clients.size() * bytes, mbit_s * 125 * 1400)) {
      other.add_client();
    }
    other.run(3);
    const auto seen = other.run(5);
    EXPECT_LT(seen.longest_ms, 1550) << bytes;
    EXPECT_LT(seen.queue_ms, 80) << bytes;
    EXPECT_NEAR(seen.link_mbit_s, mbit_s, mbit_s / 10.0) << bytes;
  }
}

TEST(send_window, does_not_credit_a_write_with_the_bytes_ahead_of_it_in_its_socket) {
  struct : congestion::send_window::connection {
    [[nodiscard]] std::optional<io::tcp_progress> progress(std::uint64_t) const override {
      return io::tcp_progress{.acknowledged_bytes = acknowledged, .packet_bytes = 1500};
    }
    [[nodiscard]] std::uint64_t wire_bytes() const override { return 500'000; }
    void cap_pace(std::optional<double>) override {}

    std::uint64_t acknowledged = 0;
  } socket;
  fake_world world(1);
  congestion::send_window window(world[1]);
  window.sending(socket, 1, 100'000, congestion::traffic_class::video);
  socket.acknowledged = 530'000;
  world.run_for(50);
  EXPECT_EQ(window.downloads().unacknowledged_bytes, 70'000);
}

TEST_P(shared_link, a_fast_link_is_not_slowed) {
  link.link.mbit_s = 40'000;
  EXPECT_LT(settled(1000).longest_ms, 130);  // the link alone takes 100
}

TEST_P(shared_link, a_small_audience_waits_no_longer_than_the_link_makes_it) {
  EXPECT_LE(settled(4).longest_ms, 41);
}

TEST_P(shared_link, slow_and_silent_clients_hold_up_nobody) {
  link.link.mbit_s = 10'000;
  const auto seen = settled(400, [](simulated_link::client& each, int index) {
    each.silent = index % 2 == 0 || index < 20;
    each.mbit_s = index % 4 == 1 ? 4 : 100;
  });
  EXPECT_LT(seen.longest_ms, 1200);  // the slowest need 1,000 by themselves
}

TEST_P(shared_link, clients_that_are_all_slow_are_not_taken_for_a_slow_link) {
  link.link.mbit_s = 10'000;
  const auto seen = settled(400, [](simulated_link::client& each, int) { each.mbit_s = 3; });
  EXPECT_LT(seen.waiting_ms / 10, 50);
}

TEST_P(shared_link, delay_that_others_cause_does_not_close_the_window) {
  link.link.mbit_s = 2000;
  const auto seen = settled(200, [](simulated_link::client& each, int) { each.hidden_delay_ms = 80; });
  EXPECT_LT(seen.longest_ms, 480);  // the link alone takes 400
}

TEST_P(shared_link, the_window_follows_a_link_that_slows_and_recovers) {
  link.link.mbit_s = 4000;
  settled(120);
  link.link.mbit_s = 400;
  link.run(3);
  EXPECT_LT(link.run(3).queue_ms, 80);
  link.link.mbit_s = 4000;
  link.run(2);
  EXPECT_LT(link.run(3).longest_ms, 160);
}

TEST_P(shared_link, no_body_waits_for_the_next_burst_even_if_nothing_is_acknowledged) {
  for (int index = 0; index < 100; ++index) {
    link.add_client().silent = true;
  }
  EXPECT_EQ(link.run(1).unsent, 0);
}

/// As when the clients' host is busy. The first of each burst is heard of promptly.
TEST_P(shared_link, acknowledgements_that_come_late_keep_nobody_waiting_for_the_next_burst) {
  for (const int viewers : {20, 200}) {
    simulated_link clear(GetParam(), 100'000);
    clear.body_bytes = 700'000;
    for (int index = 0; index < viewers; ++index) {
      clear.add_client().round_trip_ms = 0;
      clear.clients.back().hidden_delay_ms = index == 0 ? 0 : 200;
    }
    EXPECT_EQ(clear.run(30).cut_short, 0) << viewers;
  }
}

TEST_P(shared_link, known_issue_a_busy_hosts_delay_leaves_a_burst_no_time_for_a_repeat) {
  link.link.mbit_s = 100'000;
  link.body_bytes = 5800;
  const auto seen = settled(1200, [](simulated_link::client& each, int index) {
    each.round_trip_ms = 1;
    each.hidden_delay_ms = index < 20 ? 0 : 50;
  });
  ASSERT_LT(seen.longest_ms, 2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(seen.longest_ms, 1300), "");
}

/// Loopback, and a network of jumbo frames, take long over ten packets at a pace that suits the link.
TEST(send_window, does_not_take_its_own_pacing_of_large_packets_for_delay_or_loss) {
  static constexpr std::uint32_t packet_bytes = 65'000;
  static constexpr std::uint64_t bytes = 10UL * packet_bytes;
  struct paced_socket : congestion::send_window::connection {
    explicit paced_socket(fake_world& in) : world(in) {}
    [[nodiscard]] std::optional<io::tcp_progress> progress(std::uint64_t) const override {
      const auto left = static_cast<std::uint64_t>(static_cast<double>(world.now_ms() - began_ms) * pace);
      return io::tcp_progress{.acknowledged_bytes = std::min(left - (left % packet_bytes), bytes),
                              .packet_bytes = packet_bytes,
                              .stuck = left > 0 && left < bytes,
                              .window_packets = 10};
    }
    void cap_pace(std::optional<double> bytes_per_ms) override { pace = bytes_per_ms.value(); }

    fake_world& world;
    millis began_ms = world.now_ms();
    double pace = 0;
  };
  fake_world world(1);
  congestion::send_window window(world[1], 20);
  const double wide_open = window.window_bytes();
  std::deque<paced_socket> sockets;
  for (int ms = 0; ms < 10'000; ++ms, world.run_for(1)) {
    if (ms % 2000 < 1500 && window.is_open()) {
      window.sending(sockets.emplace_back(world), 1, bytes, congestion::traffic_class::video);
    }
  }
  EXPECT_GE(window.window_bytes(), wide_open);
}

/// What 30 s of responses show, if they leave at random and fill a third of 20 Mbit/s.
double mbit_s_seen_with_no_burst(std::uint64_t seed, double link_mbit_s, millis jitter_ms, int viewers = 67) {
  simulated_link net(seed, link_mbit_s);
  net.window().expect(67, 25'000, 2000, 350);
  for (int index = 0; index < 1000; ++index) {
    simulated_link::client& to = net.add_client();
    to.hidden_delay_ms = net.world.between(0, jitter_ms);
    net.world.at(net.world.now_ms() + net.world.between(0, 30'000), [&net, &to, index, viewers] {
      net.window().sending(to, 0, 25'000, congestion::traffic_class::video, 1 + (index % viewers));
      to.send(net.world, net.link, net.world.now_ms(), 25'000, [](double /*at_ms*/) {});
    });
  }
  net.world.run_for(30'000);
  return net.window().seen_mbit_s();
}

TEST_P(shared_link, responses_that_happen_to_leave_together_show_its_rate) {
  EXPECT_NEAR(mbit_s_seen_with_no_burst(GetParam(), 20, 0), 20, 2.5);
  EXPECT_NEAR(mbit_s_seen_with_no_burst(GetParam(), 20, 10), 20, 5);
}

TEST(pairs, known_issue_now_and_then_they_show_no_rate_or_up_to_twice_the_true_one) {
  std::uint64_t seed = 1;
  while (seed <= 60 && std::abs(mbit_s_seen_with_no_burst(seed, 20, 0) - 20) <= 5) {
    ++seed;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(seed, 60), "");
}

TEST(send_window, answers_that_point_elsewhere_keep_to_the_pace_however_many_there_are) {
  fake_world world(1);
  struct : congestion::send_window::connection {
    [[nodiscard]] std::optional<io::tcp_progress> progress(std::uint64_t /*serial*/) const override {
      return {};
    }
    void cap_pace(std::optional<double> /*bytes_per_ms*/) override {}
  } socket;
  congestion::send_window window(world[1], 8);  // 1,000 bytes a millisecond
  window.expect(400, 5000, 2000, 350);
  int sent = 0;
  for (int ms = 0; ms < 1000; ++ms) {
    for (; sent < 5000 && window.is_open(); ++sent) {
      window.sending(socket, 0, 1000, congestion::traffic_class::pointer);
    }
    world.run_for(1);
  }
  EXPECT_NEAR(sent, 1000, 5);
}

TEST_P(shared_link, the_line_of_one_household_shows_no_rate) {
  EXPECT_EQ(mbit_s_seen_with_no_burst(GetParam(), 20, 0, 5), 0);
}

TEST_P(shared_link, unsteady_lines_show_no_rate) {
  for (const millis jitter_ms : {0, 10, 100}) {
    EXPECT_EQ(mbit_s_seen_with_no_burst(GetParam(), 100'000, jitter_ms), 0) << jitter_ms;
  }
}

/// Six servers with 1,000 clients each, whose segments fit in TCP's first flight. They need 140 Mbit/s.
struct small_segments : ::testing::TestWithParam<std::uint64_t> {
  small_segments() {
    link.body_bytes = 5800;
    link.link.depth_ms = 100;
  }

  /// The audience builds over 20 s.
  void fill(std::size_t clients, const std::function<void(simulated_link::client&)>& vary = [](auto&) {}) {
    for (std::size_t step = 1; step <= 10; ++step) {
      const std::size_t before = link.clients.size();
      while (link.clients.size() < clients * step / 10) {
        vary(link.add_client());
      }
      link.welcome(before);
      link.run(1);
    }
  }

  simulated_link link{GetParam(), 168, 6};
};
INSTANTIATE_TEST_SUITE_P(seeds, small_segments, ::testing::Values(1, 2, 3, 36));

TEST_P(small_segments, servers_that_share_a_queue_fill_the_link_and_drop_next_to_nothing) {
  fill(6000);
  const auto seen = link.run(10);
  EXPECT_LT(seen.longest_ms, 1900);  // the link alone takes 1,660
  EXPECT_LT(seen.dropped_share, 0.005);
}

TEST_P(small_segments, a_queue_too_short_to_show_as_delay_is_found_by_its_losses) {
  link.link.depth_ms = 5;
  fill(6000);
  const auto seen = link.run(10);
  EXPECT_GT(seen.passed, 0.99 * 10 * 6000);
  EXPECT_LT(seen.dropped_share, 0.05);
}

/// One of the two seeds in the first 60 that fail.
struct rare_small_segments : small_segments {};
INSTANTIATE_TEST_SUITE_P(seeds, rare_small_segments, ::testing::Values(14));

TEST_P(rare_small_segments, known_issue_a_queue_too_short_to_show_as_delay_drops_over_5_percent) {
  link.link.depth_ms = 5;
  fill(6000);
  const auto seen = link.run(10);
  ASSERT_GT(seen.passed, 0.99 * 10 * 6000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(seen.dropped_share, 0.05), "");
}

TEST_P(small_segments, half_the_link_that_is_needed_is_still_kept_busy_with_segments_that_arrive) {
  link.link.mbit_s = 1000;
  fill(6000);
  link.link.mbit_s = 70;
  link.run(2);
  const auto seen = link.run(5);
  EXPECT_GT(seen.passed, 0.9 * 5 * 3017);
  EXPECT_LT(seen.dropped_share, 0.02);
}

TEST_P(small_segments, loss_on_the_clients_own_links_keeps_a_burst_on_time) {
  link.link.mbit_s = 100'000;
  fill(6000, [](simulated_link::client& each) { each.loss_percent = 5; });
  EXPECT_LT(link.run(10).waiting_ms / 10, 300);
}

TEST_P(small_segments, a_host_that_stalls_is_not_taken_for_a_full_link) {
  link.link = {.mbit_s = 750, .depth_ms = 40};
  link.keep_stalling(300, 1500);
  fill(6000);
  const auto seen = link.run(10);
  EXPECT_EQ(seen.unsent, 0);
  EXPECT_LT(seen.waiting_ms / 10, 700);  // the link alone takes 370, and is stalled for a tenth of the time
}

TEST_P(small_segments, nor_is_one_whose_hypervisor_takes_half_of_its_time) {
  simulated_link alone(GetParam(), 750);
  alone.body_bytes = link.body_bytes;
  while (alone.clients.size() < 1200) {
    alone.add_client().round_trip_ms = 2;
  }
  alone.welcome(0);
  alone.run(3);
  for (simulated_link::client& each : alone.clients) {
    each.hidden_delay_ms = alone.world.between(60, 140);
  }
  alone.window().set_stolen_share(0.5);
  EXPECT_LT(alone.run(5).longest_ms, 700);
}

TEST_P(small_segments, downloads_that_fill_the_queue_keep_nobody_waiting_for_the_next_burst) {
  link.link.mbit_s = 200;
  link.start_downloads(8);
  link.world.run_for(8000);
  fill(2000);
  EXPECT_EQ(link.run(10).unsent, 0);
}

TEST_P(small_segments, downloads_that_begin_later_are_soon_told_from_the_servers_own_queue) {
  link.link.mbit_s = 200;
  fill(2000);
  link.start_downloads(8);
  link.run(6);
  EXPECT_GT(link.run(5).passed, 0.95 * 5 * 2000);
}

TEST_P(small_segments, losses_are_seen_on_a_path_so_short_that_a_repeat_arrives_at_once) {
  link.link = {.mbit_s = 5000, .depth_ms = 4};
  fill(6000, [](simulated_link::client& each) { each.round_trip_ms = 0; });
  EXPECT_LT(link.run(10).dropped_share, 0.03);
}

TEST_P(small_segments, a_queue_that_holds_only_a_few_responses_drops_next_to_nothing) {
  link.body_bytes = 22'000;
  link.link = {.mbit_s = 28, .depth_ms = 50};
  fill(180, [](simulated_link::client& each) { each.round_trip_ms = 0; });
  const auto seen = link.run(10);
  EXPECT_EQ(seen.unsent, 0);
  EXPECT_LT(seen.dropped_share, 0.02);
}

}  // namespace
}  // namespace touchline::testing
