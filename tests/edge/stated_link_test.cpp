// Links whose rate the edges are told. Most of these cases go wrong where the rate has to be estimated.
#include <gtest/gtest-spi.h>

#include "edge/simulated_crowd.h"
#include "edge/simulated_network.h"
#include "support/simulated_download.h"

namespace touchline::testing {
namespace {

constexpr std::uint32_t fit_in_link = 900;

/// Three sites behind one queue. Each is told a third of its rate.
struct stated_queue {
  explicit stated_queue(double carries, double stated, const cluster_layout& layout = {})
      : crowd({.sites = 3,
               .segment_bytes = 13'000,
               .queue_ms = layout.queue_ms,
               .nodes_in_queue = layout.nodes_in_queue,
               .all_shards = layout.all_shards}) {
    crowd.servers.queue.mbit_s = crowd.mbit_s_for(carries);
    edge_costs costs = https_costs;
    costs.stated_mbit_s = crowd.mbit_s_for(stated) / 3;
    crowd.servers.set_costs(costs);
    crowd.run_s(2);
  }

  simulated_crowd crowd;
};

/// Over three moments of a period at which it may begin.
std::uint64_t late_if_twice_what_fits_comes_in(millis span_ms) {
  std::uint64_t late = 0;
  for (const millis phase_ms : {500, 1000, 1500}) {
    stated_queue net(fit_in_link, fit_in_link);
    net.crowd.servers.world.run_for(phase_ms);
    net.crowd.join(2 * fit_in_link, span_ms);
    const auto seen = net.crowd.run_s(16);
    late += seen.late + seen.behind;
    EXPECT_GE(net.crowd.admitted, fit_in_link / 2);
    EXPECT_LE(net.crowd.admitted, fit_in_link * 2 / 3);
  }
  return late;
}

TEST(stated_link, a_crowd_twice_too_large_that_comes_in_five_seconds_makes_nobody_late) {
  EXPECT_EQ(late_if_twice_what_fits_comes_in(5000), 0);
}

TEST(stated_link, nor_does_one_that_comes_in_three_seconds) {
  EXPECT_EQ(late_if_twice_what_fits_comes_in(3000), 0);
}

/// Its handshakes alone then take nearly half of the link.
TEST(stated_link, nor_does_one_that_comes_within_one_period) {
  EXPECT_EQ(late_if_twice_what_fits_comes_in(1500), 0);
}

/// Its handshakes alone then need more than the whole link, and nothing paces them.
TEST(stated_link, known_issue_one_that_comes_in_half_a_second_is_late) {
  const std::uint64_t late = late_if_twice_what_fits_comes_in(500);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

/// The send window gives way to them, so bursts are slow, and the rate is doubted.
TEST(stated_link, known_issue_others_downloads_keep_joins_out_of_a_link_with_four_times_the_need) {
  stated_queue net(4 * fit_in_link, 4 * fit_in_link);
  std::deque<simulated_download> downloads;
  for (int added = 0; added < 8; ++added) {
    downloads.emplace_back(net.crowd.servers.world, net.crowd.servers.queue);
  }
  net.crowd.run_s(6);
  net.crowd.join(fit_in_link, 15'000);
  const auto seen = net.crowd.run_s(16);
  EXPECT_EQ(seen.late, 0) << seen;
  // The downloads keep the queue full, so now and then it drops a handshake or a segment twice.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(seen.late + seen.joins_failed, fit_in_link / 200), "");
}

TEST(stated_link, a_drop_to_the_stated_rate_behind_a_short_queue_makes_nobody_late) {
  stated_queue net(100 * fit_in_link, 1.8 * fit_in_link, {.queue_ms = 20});
  net.crowd.join(fit_in_link, 8000);
  ASSERT_EQ(net.crowd.run_s(14).joins_failed, 0);
  net.crowd.servers.queue.mbit_s = net.crowd.mbit_s_for(1.8 * fit_in_link);
  const auto seen = net.crowd.run_s(8);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
}

TEST(stated_link, a_site_that_goes_silent_while_the_links_are_at_their_limit_makes_nobody_late) {
  for (const millis after_ms : {0, 600, 1100}) {
    stated_queue net(fit_in_link, fit_in_link, {.nodes_in_queue = true, .all_shards = true});
    net.crowd.join(fit_in_link, 8000);
    ASSERT_GT(net.crowd.run_s(14).joins_failed, 0);
    net.crowd.servers.world.run_for(after_ms);
    net.crowd.servers.silence(0);
    const auto seen = net.crowd.run_s(12);
    EXPECT_EQ(seen.late + seen.behind, 0) << after_ms << ' ' << seen;
  }
}

/// Four sites keep room for one loss, where five keep room for two. The displaced already fill the
/// difference.
double growth_when_a_silent_site_is_marked_dead(std::uint64_t seed) {
  simulated_crowd crowd({.sites = 5, .segment_bytes = 13'000, .seed = seed, .all_shards = true});
  crowd.servers.queue.mbit_s = crowd.mbit_s_for(fit_in_link);
  edge_costs costs = https_costs;
  costs.stated_mbit_s = crowd.mbit_s_for(100);
  crowd.servers.set_costs(costs);
  crowd.run_s(2);
  crowd.join(500, 8000);
  crowd.run_s(14);
  const auto before = static_cast<double>(crowd.admitted);
  crowd.servers.silence(0);
  crowd.run_s(6);
  for (simulated_edge& each : crowd.servers.edges) {
    cluster::cluster_map map = each.view.map();
    map.set_epoch(map.epoch() + 1);
    map.mutable_nodes(0)->set_state(cluster::dead);
    each.view.adopt(map);
  }
  EXPECT_GT(crowd.run_s(24).joins_failed, 0);
  return static_cast<double>(crowd.admitted) / before;
}

TEST(stated_link, a_waiting_crowd_gets_no_more_room_when_a_silent_site_is_marked_dead) {
  for (const std::uint64_t seed : {1, 2, 3, 7}) {  // with 7, one edge gets few of the displaced
    EXPECT_NEAR(growth_when_a_silent_site_is_marked_dead(seed), 1, 0.05) << seed;
  }
}

/// The slowest lines need 800 ms, and a burst takes 1.8 s once a site is lost.
std::uint64_t late_on_slow_lines() {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    simulated_network net({.sites = 3, .machines = 1, .seed = seed, .shards_each = 2});
    net.set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
    net.set_segment_bytes(100'000);
    net.patient = true;
    net.start_match(1);
    net.run_s(2);
    net.join(1, 150, 10'000);
    EXPECT_GT(net.run_s(12).joins_refused, 0);
    for (simulated_network::viewer& each : net.viewers) {
      each.connection.socket().mbit_s = net.world.between(1, 3) == 1 ? 1 : 4;
    }
    net.run_s(7);
    net.kill(0);
    const auto seen = net.run_s(20);
    EXPECT_GE(seen.own, 9 * net.viewers.size());
    late += seen.late;
  }
  return late;
}

TEST(stated_link, slow_lines_start_first_so_that_a_full_link_makes_none_late) {
  EXPECT_EQ(late_on_slow_lines(), 0);
}

/// Joins fill 61% of each link, so three segments need 3.7 s of it.
TEST(stated_link, known_issue_three_segments_at_once_are_late_on_full_links_with_no_cdn) {
  simulated_network net({.sites = 3, .machines = 1, .shards_each = 2});
  net.set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
  net.set_segment_bytes(100'000);
  net.patient = true;
  net.start_match(1);
  net.run_s(2);
  net.join(1, 150, 10'000);
  ASSERT_GT(net.run_s(12).joins_refused, 0);
  ASSERT_EQ(net.run_s(6).late, 0);
  net.stalled = true;
  net.run_s(4);
  net.stalled = false;
  const auto seen = net.run_s(12);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.late, 0), "");
  EXPECT_EQ(net.run_s(6).late, 0);
}

TEST(stated_link, a_rate_that_is_four_times_too_high_is_corrected_before_the_link_is_overfilled) {
  stated_queue net(fit_in_link, 4 * fit_in_link);
  net.crowd.join(2 * fit_in_link, 60'000);
  const auto seen = net.crowd.run_s(100);
  EXPECT_LT(net.crowd.admitted, fit_in_link);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
}

TEST(stated_link, the_correction_ends_by_the_clock) {
  stated_queue net(4 * fit_in_link, 4 * fit_in_link);
  const edge::load_controller& load = net.crowd.servers.edges[0].core.load();
  net.crowd.join(fit_in_link, 4000);
  net.crowd.run_s(10);
  const std::uint32_t stated = load.limit();
  EXPECT_GT(stated, 2 * fit_in_link / 3);
  net.crowd.servers.queue.mbit_s = net.crowd.mbit_s_for(0.8 * fit_in_link);
  net.crowd.run_s(8);
  EXPECT_EQ(load.state(), load_state::full);
  net.crowd.servers.queue.mbit_s = net.crowd.mbit_s_for(4 * fit_in_link);
  net.crowd.run_s(45);
  EXPECT_NEAR(load.limit(), stated, 20);
}

/// One edge of three, with four viewers of 750 KB a period.
struct few_viewers : ::testing::Test {
  few_viewers() {
    for (std::uint64_t viewer = 0; viewer < sockets.size(); ++viewer) {
      slots.push_back(&parts.viewers.take({.session = {.random = viewer}}, false));
      slots.back()->requests = 1;
    }
  }
  void play(int periods, millis download_ms) {
    for (int period = 0; period < periods; ++period) {
      for (simulated_socket& each : sockets) {
        each.mbit_s = 6000 / static_cast<double>(download_ms);
        machine.send(each, 750'000, true, [](double /*at_ms*/) {});
        load.segment_sent(segment_period_ms, 0, false);
      }
      net.world.run_for(segment_period_ms);
      load.end_period();
    }
  }

  simulated_network net{{.sites = 3, .machines = 1}};
  simulated_edge& machine = net.edges[0];
  const edge::edge_context& parts = machine.core.context();
  edge::load_controller load{machine.host,  machine.view,     machine,
                             parts.viewers, parts.renditions, machine.core.load().terms()};
  std::array<simulated_socket, 4> sockets;
  std::vector<edge::viewer_slot*> slots;
};

TEST_F(few_viewers, own_lines_that_all_slow_at_once_say_nothing_of_a_stated_link) {
  machine.costs.stated_mbit_s = 100;
  play(3, 100);
  play(3, 1300);
  EXPECT_EQ(load.limit(), 20);  // 100 Mbit/s, times 92%, times two thirds, over 3 Mbit/s
}

TEST_F(few_viewers, a_stated_link_is_full_by_arithmetic_however_quick_or_slow_downloads_have_always_been) {
  machine.costs.stated_mbit_s = 20;
  for (const millis download_ms : {1700, 100}) {
    play(3, download_ms);
    EXPECT_EQ(load.state(), load_state::full);
    EXPECT_EQ(load.short_of(), shortage::network);
  }
}

TEST_F(few_viewers, a_wait_is_put_down_to_compositing_only_if_there_was_some) {
  for (const double compositing_ms : {0, 400}) {
    load.segment_sent(segment_period_ms, 420, true);
    load.end_period(compositing_ms);
    EXPECT_EQ(load.short_of(), compositing_ms > 0 ? shortage::compositing : shortage::none);
  }
}

TEST_F(few_viewers, a_viewer_whose_video_comes_from_elsewhere_reserves_none_of_the_link) {
  machine.costs.stated_mbit_s = 20;
  play(3, 100);
  EXPECT_EQ(load.limit(), parts.viewers.count());
  edge::viewer_slot& fifth = parts.viewers.take({.session = {.random = 5}}, false);
  EXPECT_FALSE(load.video_fits());
  parts.viewers.set_video_elsewhere(fifth, true);
  EXPECT_TRUE(load.video_fits());
  parts.viewers.set_video_elsewhere(*slots[0], true);
  EXPECT_EQ(load.limit(), parts.viewers.count() + 1);
  load.admit_without_video(true);
  EXPECT_GT(load.limit(), 1000);
}

TEST(stated_link, those_who_wait_for_kick_off_reserve_hd_video_until_the_first_segment_shows_its_rate) {
  simulated_network net{{.sites = 3, .machines = 1}};
  simulated_edge& machine = net.edges[0];
  machine.costs.stated_mbit_s = 1000;
  const edge::edge_context& parts = machine.core.context();
  edge::load_controller load{machine.host,  machine.view,     machine,
                             parts.viewers, parts.renditions, machine.core.load().terms()};
  constexpr match_id final = 7;
  load.match_changed(machine.feed.match(final));
  for (std::uint64_t viewer = 0; viewer < 1000 && parts.viewers.count() < load.limit(); ++viewer) {
    parts.viewers.take({.session = {.random = viewer}, .match = final}, true).requests = 1;
    if (viewer % 30 == 0) {
      load.end_period();
    }
  }
  EXPECT_EQ(parts.viewers.count(), 98);  // 1,000 Mbit/s, times 92%, times two thirds, over 6.2 Mbit/s
  machine.feed.base = share(std::string(250'000, 'x'));
  machine.feed.publish(final);
  load.match_changed(machine.feed.match(final));
  EXPECT_EQ(load.limit(), 608);
}

}  // namespace
}  // namespace touchline::testing
