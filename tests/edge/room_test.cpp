// What viewers reserve of a link with a stated rate, and the room that this leaves in the whole network.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "edge/balancing.h"
#include "edge/simulated_crowd.h"
#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

constexpr std::size_t play_bytes = 100'000;
constexpr std::size_t fit = 90;  // three links of 20 Mbit/s, times 92%, times two thirds, over 0.4 Mbit/s

void set_state(std::deque<simulated_edge>& edges, int machine, cluster::node_state state) {
  for (simulated_edge& each : edges) {
    cluster::cluster_map map = each.view.map();
    map.set_epoch(map.epoch() + 1);
    map.mutable_nodes(machine)->set_state(state);
    each.view.adopt(map);
  }
}

struct three_links : simulated_network {
  explicit three_links(const network_layout& layout = {.sites = 3, .machines = 1, .shards_each = 2})
      : simulated_network(layout) {
    set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
    set_segment_bytes(play_bytes);
    patient = true;
    start_match(1);
    run_s(4);
  }
  std::uint32_t limit() { return edges[0].core.load().limit(); }
};

struct three_sites : simulated_crowd {
  three_sites() : simulated_crowd({.sites = 3, .segment_bytes = play_bytes, .all_shards = true}) {
    servers.queue.mbit_s = 1000;
    edge_costs costs = https_costs;
    costs.stated_mbit_s = 20;
    servers.set_costs(costs);
    run_s(2);
  }
};

TEST(room, those_who_join_during_a_still_picture_reserve_the_rate_of_play) {
  three_links net;
  net.set_segment_bytes(2000);
  net.run_s(330);
  net.join(1, 240, 16'000);
  net.run_s(18);
  EXPECT_NEAR(net.viewers.size(), fit, 3);
  net.set_segment_bytes(play_bytes);
  EXPECT_EQ(net.run_s(12).late, 0);
}

TEST(room, known_issue_a_segment_of_twice_any_rate_that_was_stated_or_seen_is_late_on_full_links) {
  three_links net;
  net.join(1, 240, 16'000);
  ASSERT_EQ(net.run_s(18).late, 0);
  net.set_segment_bytes(2 * play_bytes);
  const auto seen = net.run_s(12);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.late, 0), "");
}

TEST(room, one_busy_segment_is_forgotten_but_a_second_is_planned_for) {
  three_links net;
  const auto limit_after_a_busy_segment = [&] {
    net.set_segment_bytes(3 * play_bytes);
    net.run_s(2);
    net.set_segment_bytes(play_bytes);
    net.run_s(20);
    return net.limit();
  };
  EXPECT_EQ(limit_after_a_busy_segment(), fit / 3);
  EXPECT_EQ(limit_after_a_busy_segment(), fit / 9);
}

TEST(room, those_who_wait_for_kick_off_reserve_what_the_catalogue_states) {
  const auto limit_with = [](std::uint32_t segment_s, std::uint32_t kbit_s) {
    simulated_network net{{.sites = 3, .machines = 1}};
    simulated_edge& machine = net.edges[0];
    machine.costs.stated_mbit_s = 1000;
    net.run_s(2);
    feed::match& match = machine.feed.match(7);
    match.info.mutable_choices()->set_max_segment_s(segment_s);
    match.info.mutable_choices()->set_max_kbit_s(kbit_s);
    machine.core.load().match_changed(match);
    machine.core.context().viewers.take({.match = 7}, true);
    return machine.core.load().limit();
  };
  EXPECT_EQ(limit_with(0, 0), 98);
  EXPECT_EQ(limit_with(6, 0), 32);
  EXPECT_EQ(limit_with(2, 1000), 608);
  EXPECT_EQ(limit_with(2, 20'000), 30);
}

TEST(room, a_dear_match_does_not_slow_joins_to_a_cheap_one) {
  simulated_network net{{.sites = 3, .machines = 1}};
  simulated_edge& machine = net.edges[0];
  machine.costs.stated_mbit_s = 20;
  net.run_s(2);
  for (const auto& [match, bytes] : {std::pair(1, 1'000'000), std::pair(2, 18'000)}) {
    net.set_segment_bytes(bytes);
    machine.feed.publish(match);
  }
  edge::viewer_table& viewers = machine.core.context().viewers;
  viewers.take({.match = 1}, true);
  while (viewers.count() < machine.core.load().limit()) {
    viewers.take({.session = {.random = viewers.count()}, .match = 2}, true);
  }
  EXPECT_EQ(viewers.count(), 1 + 54);  // of 3,067 KB, until another dear viewer would not fit
}

TEST(room, playlists_in_an_encoders_outage_are_charged_to_all_who_fetch_them) {
  three_links net;
  net.join(1, 45, 4000);
  net.run_s(8);
  net.stalled = true;
  simulated_socket socket;
  for (int reloads = 0; reloads < 15 * 24; ++reloads) {
    net.edges[0].send(socket, 3000, false);
    net.world.run_for(1000 / 15);
    ASSERT_GE(net.limit(), 27) << reloads;
  }
}

TEST(room, short_queues_behind_an_edges_own_pace_say_nothing_of_its_link) {
  simulated_network net{{.sites = 3, .machines = 1}};
  simulated_edge& machine = net.edges[0];
  machine.costs.stated_mbit_s = 50;
  const edge::edge_context& parts = machine.core.context();
  std::array<simulated_socket, 24> sockets;
  for (std::uint64_t viewer = 0; viewer < sockets.size(); ++viewer) {
    parts.viewers.take({.session = {.random = viewer}}, false).requests = 1;
  }
  net.run_s(2);
  // Stock players ask at moments of their own. These come in twos, so one waits for the other.
  for (std::size_t sent = 0; sent < 6 * sockets.size(); ++sent) {
    net.world.run_for(sent % 2 == 0 ? 126 : 0);
    while (!machine.window().is_open()) {
      machine.send(sockets.front(), 50, false);  // playlists
      net.world.run_for(1);
    }
    machine.send(sockets.at(sent % sockets.size()), 250'000, true);
    machine.core.load().segment_sent(segment_period_ms, 0, false);
  }
  EXPECT_EQ(machine.core.load().limit(), 30);
}

TEST(room, a_cdn_lifts_the_limit_only_for_those_who_can_use_it) {
  three_links net;
  edge::load_controller& load = net.edges[0].core.load();
  const edge::edge_context& parts = net.edges[0].core.context();
  edge::cdn_overflow cdn(parts.clock, parts.time, parts.viewers, load, {{.url = "https://cdn.test"}},
                         [] { return "secret"; });
  cdn.set_working(true);
  for (std::uint64_t viewer = 0; viewer < 500 && parts.viewers.count() < load.limit(); ++viewer) {
    cdn.carries(parts.viewers.take({.session = {.random = viewer}, .match = 1}, true),
                viewer % 3 == 0 ? edge::cdn_use::cannot : edge::cdn_use::by_header,
                net.edges[0].feed.match(1), {});
  }
  EXPECT_NEAR(parts.viewers.count(), fit, 3);
}

TEST(room, an_edge_that_comes_back_empty_keeps_its_room_for_the_excess_of_others) {
  three_sites crowd;
  crowd.join(6 * fit, 60'000);
  crowd.run_s(16);
  ASSERT_NEAR(crowd.admitted, fit, 3);
  for (int machine = 0; machine < 3; ++machine) {
    set_state(crowd.servers.edges, machine, cluster::draining);
    const auto away = crowd.run_s(8);
    EXPECT_EQ(away.late + away.behind, 0) << away;
    for (const simulated_edge& each : crowd.servers.edges) {
      EXPECT_LE(each.core.context().viewers.count(), 46);
    }
    set_state(crowd.servers.edges, machine, cluster::active);
    const auto back = crowd.run_s(4);
    EXPECT_EQ(back.late + back.behind, 0) << back;
  }
  EXPECT_LE(crowd.admitted, fit + 2);
}

TEST(room,
     one_that_comes_back_to_a_shared_link_with_no_stated_rate_takes_it_to_be_as_full_as_others_find_it) {
  // The others' estimates go on varying, so the control is the same story without its return.
  const auto admitted = [](cluster::node_state afterwards) {
    simulated_crowd crowd({.sites = 3, .segment_bytes = 13'000, .all_shards = true});
    crowd.servers.queue.mbit_s = crowd.mbit_s_for(600);
    crowd.join(1200, 30'000);
    crowd.run_s(30);
    set_state(crowd.servers.edges, 0, cluster::draining);
    crowd.run_s(12);
    set_state(crowd.servers.edges, 0, afterwards);
    EXPECT_EQ(crowd.run_s(12).late, 0);
    return static_cast<double>(crowd.admitted);
  };
  EXPECT_LT(admitted(cluster::active), 1.03 * admitted(cluster::draining));
}

TEST(room, those_who_turn_up_beyond_the_link_go_to_an_edge_that_has_some_of_its_reserve) {
  three_sites crowd;
  crowd.join(fit, 8000);
  crowd.run_s(14);
  const edge::edge_context& parts = crowd.servers.edges[0].core.context();
  session_claims next{.match = simulated_cluster::match};
  for (; parts.viewers.count() < fit && !parts.placement.redirect_unplaced(next, {}, false, 0);
       ++next.session.random) {
    parts.viewers.take(next, false);
  }
  EXPECT_NEAR(parts.viewers.count(), 46, 1);
}

TEST(room, but_not_to_one_whose_keepalives_have_just_stopped) {
  three_sites crowd;
  crowd.join(fit, 8000);
  crowd.run_s(14);
  crowd.servers.silence(1);
  crowd.servers.world.run_for(400);
  const edge::edge_context& parts = crowd.servers.edges[0].core.context();
  session_claims next{.match = simulated_cluster::match};
  for (; parts.viewers.count() < 50; ++next.session.random) {
    parts.viewers.take(next, false);
  }
  for (; std::cmp_less(next.session.shard, parts.view.map().shards_size()); ++next.session.shard) {
    EXPECT_EQ(parts.placement.redirect_unplaced(next, {}, false, 0), 2);
  }
}

/// VLC gives up at the third.
TEST(room, a_stock_players_request_is_redirected_twice_at_most) {
  three_sites crowd;
  crowd.join(fit, 8000);
  crowd.run_s(14);
  simulated_edge& full = crowd.servers.edges[0];
  const edge::edge_context& parts = full.core.context();
  session_claims next{.match = simulated_cluster::match};
  for (; parts.viewers.count() < 50; ++next.session.random) {
    parts.viewers.take(next, false);
  }
  std::deque<simulated_connection> lines;
  const auto headers_for = [&](std::string_view query) {
    ++next.session.random;
    simulated_connection& line = lines.emplace_back();
    full.core.segments().get({{.query = query}, line.open(full), next, *parts.feed.find(next.match)},
                             crowd.servers.published() - 1);
    return line.last ? line.last->headers : "";
  };
  EXPECT_THAT(headers_for(""), ::testing::HasSubstr(".m4s?hops=1\r\n"));
  EXPECT_THAT(headers_for("hops=1&rendition=any"), ::testing::HasSubstr(".m4s?rendition=any&hops=2\r\n"));
  EXPECT_THAT(headers_for("hops=2"), ::testing::Not(::testing::HasSubstr("Location")));
}

TEST(room, an_overfull_edge_sends_on_no_more_viewers_at_once_than_others_have_places_for) {
  three_sites crowd;
  crowd.join(fit - 6, 8000);
  crowd.run_s(14);
  int sent_on = 0;
  for (std::uint64_t viewer = 0; viewer < 20; ++viewer) {
    sent_on +=
        crowd.servers.edges[0].core.context().placement.relief({.session = {.random = viewer}}) ? 1 : 0;
  }
  EXPECT_GT(sent_on, 0);
  EXPECT_LE(sent_on, 6);
}

TEST(room, a_viewer_of_parts_costs_the_same_at_any_moment_of_a_segment) {
  simulated_network net{{.machines = 1}};
  net.set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
  simulated_edge& machine = net.edges[0];
  machine.feed.in_each_seal.set_planned_parts(4);
  for (int part = 0; part < 4; ++part) {
    machine.feed.in_each_seal.add_parts()->set_size(25'000);
  }
  machine.feed.publish(1);
  std::array<simulated_connection, 8> lines;
  for (segment_number number = 1; number < 8; ++number) {
    for (int part = 0; part < 4; ++part) {
      net.set_segment_bytes(part < 3 ? 25'000 : 100'000);
      part < 3 ? machine.feed.publish_part(1) : machine.feed.publish(1);
      for (std::uint64_t viewer = 0; viewer < lines.size(); ++viewer) {
        lines.at(viewer).get(net.world, machine,
                             net.signer.token_for({.session = {.random = viewer}, .match = 1}), number,
                             fmt::format("part={}&wait=400", part));
      }
      net.world.run_for(500);
      ASSERT_EQ(lines.back().last.value().status, 200);
      if (number > 3) {
        EXPECT_NEAR(machine.core.load().time_to_carry_ms(45), 1930, 60) << number << ' ' << part;
      }
    }
  }
}

TEST(room, small_links_must_hold_the_viewers_of_a_large_one) {
  three_sites crowd;
  crowd.servers.edges[0].costs.stated_mbit_s = 100;
  crowd.run_s(8);
  crowd.join(3 * fit, 10'000);
  crowd.run_s(14);
  EXPECT_NEAR(crowd.admitted, fit, 3);
}

TEST(room, a_balancers_weight_is_the_part_of_the_limit_that_is_free) {
  three_sites crowd;
  const edge::edge_context& parts = crowd.servers.edges[0].core.context();
  crowd.run_s(4);
  EXPECT_EQ(edge::balancer_weight(parts.placement), 100);
  crowd.join(fit / 2, 4000);
  crowd.run_s(8);
  EXPECT_NEAR(edge::balancer_weight(parts.placement), 50, 5);
}

}  // namespace
}  // namespace touchline::testing
