// How a link's speed is measured, and the limit on joins that follows from it.
#include <gmock/gmock.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

constexpr std::size_t thin_segment_bytes = 500'000;

/// At 400 Mbit/s a link carries 200 viewers, and joins stop at 57% of that.
struct thin_link : ::testing::TestWithParam<std::uint64_t> {
  void start(double mbit_s, std::uint32_t viewers_each) {
    net.set_costs({.render_ms = 0.5, .link_mbit_s = mbit_s});
    net.set_segment_bytes(thin_segment_bytes);
    net.start_match(1);
    net.join(1, 6 * viewers_each, 10'000);
    net.run_s(15);
  }
  void expect_filled_with_nobody_late() {
    const auto seen = net.run_s(30);
    EXPECT_EQ(seen.late + seen.plain + seen.abandoned, 0);
    EXPECT_LE(net.viewers.size(), 6 * 135);
    EXPECT_GE(net.viewers.size(), 6 * 100);
  }

  simulated_network net{{.sites = 6, .machines = 1, .seed = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(seeds, thin_link, ::testing::Values(1, 2, 3));

TEST_P(thin_link, viewers_who_arrive_after_the_burst_do_not_raise_the_limit) {
  start(400, 100);
  net.join(1, 1200, 900);
  expect_filled_with_nobody_late();
}

TEST_P(thin_link, a_measure_that_was_too_high_is_dropped_within_two_bursts) {
  start(800, 100);
  net.set_costs({.render_ms = 0.5, .link_mbit_s = 400});
  net.run_s(4);
  net.join(1, 1200, 20'000);
  expect_filled_with_nobody_late();
}

TEST_P(thin_link, machines_that_have_measured_nothing_yet_do_not_overfill_their_links) {
  start(400, 0);
  net.join(1, 1800, 10'000);
  expect_filled_with_nobody_late();
}

TEST(thin_links, room_on_one_is_not_filled_while_the_others_have_more_than_that_too_many) {
  const auto admitted = [](double first_mbit_s) {
    simulated_network net({.sites = 1, .machines = 3});
    net.set_costs({.render_ms = 0.5, .link_mbit_s = 400});
    net.set_segment_bytes(thin_segment_bytes);
    net.start_match(1);
    net.join(1, 300, 20'000);
    net.run_s(25);
    net.edges[0].costs.link_mbit_s = first_mbit_s;
    net.run_s(6);
    const std::size_t before = net.viewers.size();
    net.join(1, 300, 10'000);
    net.run_s(12);
    return net.viewers.size() - before;
  };
  EXPECT_GT(admitted(400), 30);
  EXPECT_LT(admitted(210), 10);
}

struct measured_link : ::testing::Test {
  /// Each period, every client is sent a segment and that much sound as the window allows.
  edge::link_use play(int periods, std::size_t sound_bytes = 0) {
    edge::link_use use;
    for (int period = 0; period < periods; ++period) {
      const millis end_ms = world.now_ms() + segment_period_ms;
      for (simulated_socket& client : clients) {
        while (!window.is_open()) {
          world.run_for(1);
        }
        window.sending(client, 0, thin_segment_bytes + sound_bytes, congestion::traffic_class::video);
        client.send(world, link, world.now_ms(), thin_segment_bytes + sound_bytes, [](double /*at_ms*/) {});
        cost.segment_sent(segment_period_ms, clients.size());
      }
      world.run_for(std::max<millis>(end_ms - world.now_ms(), 0));
      use = cost.end_period(clients.size());
    }
    return use;
  }
  void add_clients(int count, double mbit_s = 1000) {
    for (int added = 0; added < count; ++added) {
      clients.emplace_back().mbit_s = mbit_s;
    }
  }

  fake_world world{1};
  bottleneck link{.mbit_s = 400};
  congestion::send_window window{world[0]};
  edge::link_estimate cost{window};
  std::deque<simulated_socket> clients;
};

TEST_F(measured_link, waiting_bodies_give_the_speed_and_all_bytes_count_against_it) {
  add_clients(100);
  const edge::link_use use = play(6, 100'000);
  EXPECT_TRUE(use.queued);
  EXPECT_NEAR(use.busy_ms, 1200, 100);
}

TEST_F(measured_link, slow_viewers_add_at_most_half) {
  add_clients(100, 4);
  EXPECT_LE(play(6).busy_ms, 1500);
}

TEST_F(measured_link, a_few_slow_viewers_are_not_taken_for_a_slow_link) {
  add_clients(2, 2.1);
  play(6);
  EXPECT_LT(30 * cost.worst_ms_per_viewer(), 0.6 * segment_period_ms);
}

TEST_F(measured_link, all_that_is_remembered_of_a_squeeze_is_that_nobody_more_fits) {
  add_clients(100);
  play(3);
  link.mbit_s = 100;
  play(4);
  EXPECT_GT(100 * cost.ms_per_viewer(), 1.5 * segment_period_ms);
  link.mbit_s = 4000;
  play(1);
  EXPECT_LE(100 * cost.worst_ms_per_viewer(), 1.25 * segment_period_ms);
}

TEST_F(measured_link, one_slow_burst_is_not_remembered) {
  add_clients(60);
  play(6);
  const double usual_ms = cost.worst_ms_per_viewer();
  link.mbit_s = 150;
  play(1);
  link.mbit_s = 400;
  play(3);
  EXPECT_LT(cost.worst_ms_per_viewer(), 1.3 * usual_ms);
}

TEST_F(measured_link, one_quick_burst_does_not_undo_slow_downloads_but_ten_seconds_of_them_do) {
  add_clients(4);
  play(2);
  link.mbit_s = 10;
  play(1);
  cost.review_downloads();
  ASSERT_GT(cost.shared_download_ms(), 1000);
  link.mbit_s = 400;
  play(2);
  cost.review_downloads();
  EXPECT_GT(cost.shared_download_ms(), 1000);
  for (int review = 0; review < 20; ++review) {
    cost.review_downloads();
  }
  EXPECT_EQ(cost.shared_download_ms(), 0);
}

TEST_F(measured_link, time_for_which_the_machine_is_cut_off_is_no_download) {
  add_clients(20);
  play(3);
  link.stall(world.now_ms(), 9000);
  play(1);
  for (int period = 0; period < 5; ++period) {
    world.run_for(segment_period_ms);
    EXPECT_LT(cost.end_period(clients.size()).download_ms, segment_period_ms / 2);
  }
}

struct listing_writer final : edge::delivery_queue::writer {
  void preload(std::span<const util::wait_id> /*requests*/) override {}
  std::optional<edge::delivery_queue::lane> lane_of(util::wait_id /*request*/) override { return lane; }
  std::optional<millis> seat_of(util::wait_id /*request*/) override { return 0; }
  millis due_ms(std::span<const util::wait_id> requests) override { return requests.size() == 1 ? 1 : 2; }
  edge::delivery_queue::spare_order order_behind(util::wait_id request) override {
    return {.then_ms = -static_cast<millis>(request / 10)};
  }
  bool divert(const edge::delivery_queue::item& /*next*/) override { return false; }
  std::optional<millis> download_ms(util::wait_id /*request*/,
                                    const congestion::download_times& /*lines*/) override {
    return 0;
  }
  bool write(const edge::delivery_queue::item& next) override {
    written.push_back(next.request);
    return true;
  }
  [[nodiscard]] bool in_burst() const override { return false; }

  edge::delivery_queue::lane lane = edge::delivery_queue::lane::resident;
  std::vector<util::wait_id> written;
};

struct write_order : ::testing::Test {
  simulated_network net{{}};
  simulated_edge& machine = net.edges[0];
  edge::load_controller load{machine.host,
                             machine.view,
                             machine,
                             machine.core.context().viewers,
                             machine.core.context().renditions,
                             machine.core.load().terms()};
  listing_writer writer;
  edge::delivery_queue queue{machine.host, machine, load, writer};
};

TEST_F(write_order, prompt_responses_go_ahead_of_a_burst_in_the_order_in_which_they_came) {
  queue.add({}, {.waiters = {1, 2}});
  queue.add({}, {.waiters = {3}});
  queue.add({}, {.waiters = {4}});
  net.world.run_for(10);
  EXPECT_THAT(writer.written, ::testing::ElementsAre(3, 4, 1, 2));
}

TEST_F(write_order, of_those_behind_the_nearest_to_the_live_edge_goes_first_and_then_the_last_to_ask) {
  writer.lane = edge::delivery_queue::lane::behind;
  queue.add({}, {.waiters = {20, 30, 21, 10}});  // the tens are their segments
  net.world.run_for(10);
  EXPECT_THAT(writer.written, ::testing::ElementsAre(30, 21, 20, 10));
}

}  // namespace
}  // namespace touchline::testing
