// Three viewer loops' halves of placement on one control half, behind mailboxes with seeded delays.
#include "edge/load/machine_load.h"

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

struct three_loops : ::testing::TestWithParam<std::uint64_t> {
  static constexpr std::uint32_t count = 3;
  static constexpr std::uint32_t capacity = 900;

  struct viewer_loop {
    viewer_loop(three_loops& of, std::uint32_t index)
        : clock(of.world[10 + index]),
          inbox(of.world, clock, 5),
          load(clock, of.edge.view, of.edge, viewers, renditions, of.control.outlook()->terms),
          placement({clock, inbox, index, of.edge.view, of.health, of.edge.feed, viewers, load, [](auto&) {}},
                    of.control) {}

    fake_world::node& clock;
    fake_mailbox inbox;
    fake_session_store sessions{clock};
    edge::viewer_table viewers{clock, sessions};
    edge::rendition_cap renditions;
    edge::load_controller load;
    edge::loop_placement placement;
  };

  three_loops() {
    edge.feed.publish(1);
    for (std::uint32_t index = 0; index < count; ++index) {
      world[10 + index].monotonic_offset_ms = edge.host.monotonic_offset_ms;
      loops.emplace_back(*this, index).load.match_changed(edge.feed.match(1));
    }
    world.run_for(2500);
  }

  /// All in one turn of that loop.
  void join(std::uint32_t loop, std::uint32_t people) {
    for (; people > 0; --people) {
      loops[loop].placement.join(1, nth(0), [this](const std::optional<placement::placed>& place) {
        place ? sessions.push_back(place->session.session) : static_cast<void>(++refused);
      });
    }
  }
  edge::viewer_slot* slot_of(const session_id& session) {
    return loops[loop_of(session, count)].viewers.find(session);
  }
  std::uint32_t slots() {
    return loops[0].viewers.count() + loops[1].viewers.count() + loops[2].viewers.count();
  }

  simulated_network net{{.machines = 1, .seed = GetParam()}};
  fake_world& world = net.world;
  simulated_edge& edge = net.edges[0];  // lends its map, feed and link
  cluster::peer_health& health = edge.control.health().peers();
  fake_mailbox control_inbox{world, edge.host, 5};
  edge::machine_load control{{.clock = edge.host,
                              .inbox = control_inbox,
                              .peers = edge.host,
                              .view = edge.view,
                              .gossip = edge,
                              .health = health,
                              .outage = edge.feed,
                              .placement = {.capacity = capacity},
                              .loops = count,
                              .takes_viewers = [] { return true; }}};
  std::deque<viewer_loop> loops;
  std::vector<session_id> sessions;
  std::uint32_t refused = 0;
};

TEST_P(three_loops, joins_at_all_of_them_at_once_fill_the_capacity_exactly_within_a_round_trip) {
  for (std::uint32_t loop = 0; loop < count; ++loop) {
    join(loop, capacity);
  }
  world.run_for(20);
  EXPECT_EQ(sessions.size(), capacity);
  EXPECT_EQ(refused, 2 * capacity);
  EXPECT_EQ(slots(), capacity);
  EXPECT_TRUE(std::ranges::all_of(sessions, [this](const auto& each) { return slot_of(each) != nullptr; }));
}

TEST_P(three_loops, a_joiner_stays_on_its_loop_unless_that_would_fill_it_before_the_others) {
  for (std::uint32_t person = 0; person < 60; ++person) {
    join(person % count, 1);
    world.run_for(20);
    EXPECT_EQ(loop_of(sessions.at(person), count), person % count);
  }
  join(0, 540);
  world.run_for(20);
  for (const viewer_loop& each : loops) {
    EXPECT_NEAR(each.viewers.count(), 200, 6);
  }
}

TEST_P(three_loops, the_control_loop_follows_viewers_who_turn_up_and_leave_at_any_loop) {
  join(0, 30);
  world.run_for(20);
  for (std::uint64_t stranger = 0; stranger < 10; ++stranger) {
    loops[stranger % count].viewers.take({.session = {.random = stranger}, .match = 1}, false);
  }
  world.run_for(20);
  EXPECT_EQ(control.viewer_count(), 40);
  for (std::uint64_t stranger = 0; stranger < 10; ++stranger) {
    loops[1].placement.leave({.random = stranger});
    loops[2].placement.leave(sessions.at(stranger));
  }
  world.run_for(20);
  EXPECT_EQ(slots(), 20);
  EXPECT_EQ(control.viewer_count(), 20);
  world.run_for(edge::place_lifetime_ms + 1000);
  EXPECT_EQ(control.viewer_count(), 0);
}

TEST_P(three_loops, a_report_that_crosses_an_order_does_not_undo_it) {
  edge::place_roster roster;
  const session_id session{.random = GetParam()};
  roster.put({.slot = {.session = {session}}}, 7);
  roster.apply({session, std::nullopt}, 6);
  EXPECT_EQ(roster.count(), 1);
  roster.apply({session, std::nullopt}, 7);
  EXPECT_EQ(roster.count(), 0);
  EXPECT_TRUE(roster.by_shard().empty());
}

INSTANTIATE_TEST_SUITE_P(seeds, three_loops, ::testing::Values(1, 2));

TEST(slow_machine, keeps_only_its_longest_watching_viewers_and_takes_no_others_until_it_is_cleared) {
  for (const bool stock : {false, true}) {
    simulated_network net({.machines = 4});
    net.stock = stock;
    net.patient = true;
    net.start_match(1);
    net.join(1, 800, 8000);
    net.run_s(10);
    edge::viewer_table& viewers = net.edges[0].core.context().viewers;
    const auto first = std::ranges::find(net.viewers, 0, &simulated_network::viewer::at)->session.session;
    net.edges[0].control.load().keep_at_most(20);
    net.join(1, 100, 4000);
    const auto seen = net.run_s(6);
    EXPECT_EQ(seen.late + seen.joins_refused, 0);
    EXPECT_EQ(viewers.count(), 20) << stock;
    EXPECT_NE(viewers.find(first), nullptr);
    net.edges[0].control.load().keep_at_most(std::nullopt);
    net.join(1, 100, 2000);
    net.run_s(3);
    EXPECT_GT(viewers.count(), 40);
  }
}

}  // namespace
}  // namespace touchline::testing
