// Edges that are short of processor, with a cost for each connection, overlay and join as well.
#include <gtest/gtest-spi.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

/// Twice a real machine's, so that half the viewers show the same.
constexpr edge_costs costs_at(double slowdown) {
  return {.read_us = 20,
          .write_us = 24,
          .render_ms = 0.4,
          .connection_us = 80,
          .overlay_us = 20,
          .join_us = 300,
          .slowdown = slowdown};
}

struct starvation : ::testing::TestWithParam<std::uint64_t> {
  starvation() {
    net.set_costs(costs_at(1));
    net.start_match(1);
  }

  void fill(std::uint32_t viewers_each) {
    net.join(1, 3 * viewers_each, 10'000);
    net.run_s(15);
  }

  simulated_network net{{.sites = 3, .machines = 1, .capacity = 40'000, .seed = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(seeds, starvation, ::testing::Range<std::uint64_t>(1, 3));

TEST_P(starvation, a_machine_that_only_just_fits_plain_renders_nothing_until_it_is_relieved) {
  fill(2000);
  net.set_costs(costs_at(14));
  EXPECT_EQ(net.run_s(4).late, 0);
  const std::uint64_t rendered = net.edges[0].compositor.rendered;
  auto seen = net.run_s(20);
  EXPECT_EQ(seen.plain, 10 * 6000);
  EXPECT_EQ(seen.late + seen.abandoned, 0);
  EXPECT_EQ(net.edges[0].compositor.rendered, rendered);

  net.set_costs(costs_at(1));
  net.run_s(6);
  EXPECT_EQ(net.run_s(4).own, 2 * 6000);
}

TEST_P(starvation, a_machine_known_to_be_slow_sends_plain_in_time_for_everyone_however_long_their_waits) {
  net.least_wait_ms = 9000;
  fill(2000);
  edge_costs costs = costs_at(11);
  costs.render_ms = 40;
  net.set_costs(costs);
  EXPECT_EQ(net.run_s(4).late, 0);
  const auto seen = net.run_s(10);
  EXPECT_GT(seen.plain, 4 * 6000);
  EXPECT_EQ(seen.late, 0);
}

TEST_P(starvation, viewers_who_give_up_and_dial_again_do_not_take_the_video_from_the_rest) {
  fill(2000);
  for (const double slowdown : {20.0, 40.0}) {
    net.set_costs(costs_at(slowdown));
    const auto seen = net.run_s(30);
    // The player leaves 800 ms after its segment was due, so no server can keep more than it writes to in
    // that time.
    const double can_keep = 800'000 / (costs_at(1).write_us * slowdown);
    EXPECT_GT(static_cast<double>(seen.own + seen.plain - seen.late), 0.85 * can_keep * 3 * 15) << slowdown;

    net.set_costs(costs_at(1));
    net.run_s(10);
    const auto relieved = net.run_s(4);
    EXPECT_EQ(relieved.own, 2 * 6000);
    EXPECT_EQ(relieved.late, 0);
  }
}

TEST_P(starvation, when_not_all_fit_as_many_as_do_are_kept_on_time_and_the_rest_wait) {
  net.patient = true;
  fill(2000);
  for (const double slowdown : {35.0, 70.0}) {
    net.set_costs(costs_at(slowdown));
    net.run_s(10);
    const auto seen = net.run_s(30);
    const double fit = 2'000'000 / ((costs_at(1).read_us + costs_at(1).write_us) * slowdown);
    EXPECT_GT(static_cast<double>(seen.own + seen.plain - seen.late), 0.7 * fit * 3 * 15) << slowdown;
    net.set_costs(costs_at(1));
    net.run_s(10);
    EXPECT_EQ(net.run_s(4).own, 2 * 6000);
  }
}

TEST_P(starvation, a_burst_that_would_last_many_periods_does_not_hold_up_those_who_were_served_first) {
  net.patient = true;
  fill(2000);
  net.set_costs(costs_at(200));
  const auto seen = net.run_s(10);
  const double fit = 2'000'000 / ((costs_at(1).read_us + costs_at(1).write_us) * 200);
  EXPECT_GT(static_cast<double>(seen.own + seen.plain - seen.late), 0.7 * fit * 3 * 5);
}

TEST_P(starvation, viewers_who_were_lost_in_a_worse_moment_come_back_although_the_machine_stays_starved) {
  fill(2000);
  net.set_costs(costs_at(60));
  EXPECT_GT(net.run_s(4).abandoned, 4000);
  net.set_costs(costs_at(10));
  net.run_s(20);
  const auto seen = net.run_s(4);
  EXPECT_EQ(seen.own + seen.plain - seen.late, 2 * 6000);
}

TEST_P(starvation, joins_that_come_faster_than_the_loop_can_take_them_make_no_video_late) {
  net.set_costs(costs_at(5));
  net.join(1, 22'500, 10'000);
  const auto seen = net.run_s(24);
  EXPECT_EQ(seen.late, 0);
  EXPECT_GT(net.viewers.size(), 3750);
}

TEST_P(starvation, a_surge_that_takes_half_of_a_healthy_loop_is_neither_refused_nor_given_plain) {
  net.set_costs({.connection_us = 40, .overlay_us = 10, .join_us = 150});
  net.join(1, 18'000, 3000);
  const auto seen = net.run_s(8);
  EXPECT_EQ(seen.joins_refused + seen.plain + seen.late, 0);
}

TEST_P(starvation, a_surge_is_not_refused_because_a_burst_and_the_reads_behind_it_fill_the_loop_for_a_while) {
  net.set_costs({.read_us = 40, .write_us = 60, .render_ms = 0.1, .connection_us = 40, .join_us = 200});
  net.join(1, 15'000, 4000);
  const auto seen = net.run_s(8);
  EXPECT_EQ(seen.joins_refused + seen.plain + seen.late, 0);
}

TEST_P(starvation, slow_writes_cost_no_overlay_and_no_join_while_everyone_is_answered_in_time) {
  net.set_costs({.read_us = 180, .write_us = 220, .render_ms = 0.1, .overlay_us = 220});
  fill(1900);
  net.join(1, 300, 4000);
  const auto seen = net.run_s(10);
  EXPECT_EQ(net.viewers.size(), 6000);
  EXPECT_EQ(seen.plain + seen.abandoned, 0);
  EXPECT_GT(seen.longest_ms, answer_within_ms);
}

TEST_P(starvation, slow_writes_cost_no_overlay_of_an_old_segment_while_there_is_time_between_bursts) {
  net.set_costs({.read_us = 180, .write_us = 220, .render_ms = 0.1, .overlay_us = 220});
  net.stock = net.patient = true;
  fill(1900);
  net.run_s(10);
  for (std::size_t index = 0; index < 30; ++index) {
    simulated_network::viewer& who = net.viewers[index];
    who.connection.on_response = [&who] { EXPECT_NE(who.connection.last.value().label, "plain"); };
    who.connection.get(net.world, net.edges[who.at], who.token, 0, "");
  }
  net.run_s(2);
  EXPECT_EQ(net.viewers[0].connection.last.value().status, 200);
}

TEST_P(starvation, other_work_that_holds_up_the_end_of_one_burst_costs_no_overlay) {
  net.set_costs({.read_us = 100, .write_us = 90, .render_ms = 0.02});
  fill(2000);
  // The next segment comes in 1 s.
  for (millis after_ms = 1120; after_ms < 1340; after_ms += 9) {
    net.edges[0].host.after(after_ms, [this] { net.edges[0].spend(7000); });
  }
  const auto seen = net.run_s(6);
  EXPECT_GT(seen.longest_ms, on_time_ms);
  EXPECT_EQ(seen.plain, 0);
}

TEST_P(starvation, callers_who_take_what_slow_writes_leave_of_the_loop_cost_no_overlay) {
  net.set_costs({.read_us = 180, .write_us = 200, .render_ms = 0.2, .connection_us = 1100});
  fill(1900);
  for (millis caller = 0; caller < 4800; ++caller) {
    net.world.at(net.world.now_ms() + (2 * caller),
                 [this] { net.edges[0].enqueue(input::new_connection, [] {}); });
  }
  const auto seen = net.run_s(10);
  EXPECT_EQ(seen.plain + seen.late, 0);
}

TEST_P(starvation,
       joins_leave_the_loop_room_for_a_lost_site_whatever_the_capacity_and_however_cheap_a_write_is) {
  net.set_costs({.read_us = 500, .write_us = 40, .render_ms = 0.1, .connection_us = 100});
  net.join(1, 9000, 90'000);
  EXPECT_EQ(net.run_s(92).late, 0);
  // A loop carries 3,700, so two carry 7,400.
  EXPECT_LT(net.viewers.size(), 0.8 * 7400);
  EXPECT_GT(net.viewers.size(), 4000);
}

TEST_P(starvation, compositing_that_has_lost_its_processor_is_given_up_before_the_simplest_player_leaves) {
  fill(2000);
  edge_costs costs = costs_at(10);
  costs.render_ms = 4;
  net.set_costs(costs);
  const auto seen = net.run_s(4);
  EXPECT_EQ(seen.late + seen.abandoned, 0);
}

TEST_P(starvation, composites_are_given_up_in_time_although_other_work_takes_its_share_of_a_starved_loop) {
  fill(2000);
  edge_costs costs = costs_at(8);
  costs.render_ms = 4;
  net.set_costs(costs);
  // The next segment comes in 1 s. Others' work comes once the edge reads again, and takes half of the loop.
  for (millis burst_ms = 1000; burst_ms < 8000; burst_ms += segment_period_ms) {
    for (millis after_ms = answer_within_ms; after_ms < 1000; after_ms += 8) {
      net.edges[0].host.after(burst_ms + after_ms, [this] { net.edges[0].spend(500); });
    }
  }
  const auto seen = net.run_s(8);
  EXPECT_EQ(seen.late + seen.abandoned, 0);
}

TEST_P(starvation, known_issue_a_long_burst_costs_the_last_overlays_although_the_loop_has_its_processor) {
  net.set_costs({.read_us = 100, .write_us = 100, .render_ms = 0.1, .overlay_us = 240});
  fill(1900);
  net.set_costs({.read_us = 100, .write_us = 320, .render_ms = 0.1, .overlay_us = 240});
  const auto seen = net.run_s(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.plain, 0), "");
  EXPECT_LT(seen.plain, seen.own / 20);
  EXPECT_EQ(seen.late + seen.abandoned, 0);
  EXPECT_GT(seen.longest_ms, 600);
}

/// Small batches take far longer to hand over than to render, so compositing looks slow on a sound host too.
TEST_P(starvation, a_loop_that_is_idle_between_bursts_is_not_taken_to_have_lost_its_processor) {
  net.set_costs({.read_us = 100, .write_us = 90, .render_ms = 0.02, .handover_ms = 35});
  fill(2000);
  EXPECT_EQ(net.run_s(10).plain, 0);
  net.join(1, 600, 6000);
  EXPECT_EQ(net.run_s(8).plain, 0);
}

TEST_P(starvation, nobody_is_sent_to_a_machine_that_a_crowd_keeps_from_accepting_connections) {
  fill(100);
  simulated_edge& crowded = net.edges[0];
  crowded.costs.connection_us = 2000;
  for (int caller = 0; caller < 2000; ++caller) {
    crowded.enqueue(input::new_connection, [] {});
  }
  net.run_s(1);
  const std::uint32_t before = crowded.core.context().viewers.count();
  int placed = 0;
  for (const node_id other : {1, 2}) {
    net.edges[other].feed.set_state(false, true);
  }
  for (int person = 0; person < 20; ++person) {
    net.edges[1].receive_join(1, {}, [&placed](const auto& place) { placed += place ? 1 : 0; });
  }
  net.run_s(2);
  EXPECT_EQ(placed, 20);
  EXPECT_EQ(crowded.core.context().viewers.count(), before);
}

TEST_P(starvation, a_lost_sites_viewers_are_not_turned_away_by_a_machine_that_is_only_slow) {
  fill(1500);
  net.set_costs(costs_at(10));
  net.run_s(6);
  int accepted = 0;
  for (int viewer = 0; viewer < 750; ++viewer) {
    net.edges[0].enqueue(input::new_connection, [&accepted] { ++accepted; }, [] { return false; });
  }
  net.run_s(4);
  EXPECT_EQ(accepted, 750);
}

/// Reading and writing seven segments for everyone takes 2.6 s, though one a period takes 0.4.
TEST_P(starvation, known_issue_a_long_stalls_backlog_is_late_on_slow_hosts) {
  fill(1200);
  net.set_costs(costs_at(7));
  ASSERT_EQ(net.run_s(6).late, 0);
  net.stalled = true;
  net.run_s(12);
  net.stalled = false;
  const auto seen = net.run_s(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.late, 0), "");
}

TEST_P(starvation, a_long_stalls_backlog_is_on_time_if_the_loop_can_write_it) {
  fill(1200);
  net.set_costs(costs_at(6));
  net.run_s(6);
  net.stalled = true;
  net.run_s(12);
  net.stalled = false;
  EXPECT_EQ(net.run_s(10).late, 0);
}

TEST_P(starvation, a_backlog_waits_for_no_composite_if_only_plain_fits) {
  fill(1200);
  edge_costs costs = costs_at(5);
  costs.render_ms = 4;
  net.set_costs(costs);
  net.run_s(6);
  net.stalled = true;
  net.run_s(12);
  net.stalled = false;
  EXPECT_EQ(net.run_s(10).late, 0);
}

TEST_P(starvation, a_backlog_keeps_its_overlays_on_sound_hosts) {
  fill(1200);
  net.stalled = true;
  net.run_s(12);
  net.stalled = false;
  const auto seen = net.run_s(10);
  EXPECT_EQ(seen.plain + seen.late, 0);
}

TEST_P(starvation, people_who_join_and_do_not_watch_keep_nobody_out) {
  net.set_costs({.write_us = 100, .join_us = 100});
  fill(500);
  int placed = 0;
  for (millis person = 0; person < 2000; ++person) {
    net.world.at(net.world.now_ms() + person, [this, &placed] {
      net.edges[0].receive_join(1, {}, [&placed](const auto& place) { placed += place ? 1 : 0; });
    });
  }
  net.run_s(4);
  EXPECT_EQ(placed, 2000);
}

TEST_P(starvation, viewers_whose_own_links_are_slow_keep_nobody_out_of_a_surge) {
  net.set_costs({.connection_us = 40, .overlay_us = 10, .join_us = 300});
  net.slow_sending_ms = 1000;
  net.join(1, 18'000, 3000);
  EXPECT_EQ(net.run_s(5).joins_refused, 0);
}

TEST_P(starvation, a_machine_with_no_time_for_a_join_does_not_say_that_no_site_has_room) {
  fill(500);
  simulated_edge& busy = net.edges[0];
  busy.costs = costs_at(20);
  net.run_s(4);
  int with_room = 0;
  int without = 0;
  for (int person = 0; person < 200; ++person) {
    busy.receive_join(1, {}, [&](const auto& place) {
      if (!place) {
        ++(busy.core.context().placement.refused_with_room() ? with_room : without);
      }
    });
  }
  net.run_s(8);
  EXPECT_GT(with_room, 0);
  EXPECT_EQ(without, 0);
}

TEST_P(starvation, viewers_who_left_without_a_word_do_not_count_towards_overload) {
  net.set_costs({.write_us = 200});
  fill(1200);
  for (simulated_network::viewer& who : net.viewers) {
    who.connection.on_response = [&who] { ++who.connection.serial; };
  }
  net.run_s(8);
  net.join(1, 3600, 4000);
  const auto seen = net.run_s(8);
  EXPECT_EQ(seen.joins_refused + seen.plain, 0);
}

struct free_writer final : edge::delivery_queue::writer {
  std::optional<millis> download_ms(util::wait_id /*request*/,
                                    const congestion::download_times& /*lines*/) override {
    return 0;
  }
  void preload(std::span<const util::wait_id> /*requests*/) override {}
  std::optional<edge::delivery_queue::lane> lane_of(util::wait_id /*request*/) override {
    return edge::delivery_queue::lane::resident;
  }
  std::optional<millis> seat_of(util::wait_id /*request*/) override { return 0; }
  millis due_ms(std::span<const util::wait_id> /*requests*/) override { return 0; }
  edge::delivery_queue::spare_order order_behind(util::wait_id /*request*/) override { return {}; }
  bool divert(const edge::delivery_queue::item& /*next*/) override { return false; }
  bool write(const edge::delivery_queue::item& /*next*/) override { return ++written > 0; }
  [[nodiscard]] bool in_burst() const override { return false; }

  int written = 0;
};

/// In a surge each first segment is written alone, after a wait for the loop's turn.
TEST_P(starvation, the_wait_of_a_lone_response_is_not_taken_for_the_cost_of_a_write) {
  simulated_edge& machine = net.edges[0];
  const edge::edge_context& parts = machine.core.context();
  edge::load_controller load(machine.host, machine.view, machine, parts.viewers, parts.renditions,
                             machine.core.load().terms());
  free_writer writer;
  edge::delivery_queue queue(machine.host, machine, load, writer);
  for (int response = 0; response < 1000; ++response) {
    queue.add({}, {.waiters = {1}});
    machine.host.spend_cpu(2000);
    net.world.run_for(5);
  }
  EXPECT_EQ(writer.written, 1000);
  EXPECT_EQ(load.time_to_write_ms(10'000), 0);
}

}  // namespace
}  // namespace touchline::testing
