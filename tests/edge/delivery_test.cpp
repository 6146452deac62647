// The edge's request path under load and faults. Most cases are runs that once failed: see journal/.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "edge/routes/playlist_handler.h"
#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

struct delivery : ::testing::TestWithParam<std::uint64_t> {
  simulated_network& start(network_layout layout, std::uint32_t viewers_each, edge_costs costs = {},
                           std::size_t bytes = 4096) {
    layout.seed = GetParam();
    simulated_network& made = network.emplace(layout);
    made.set_costs(costs);
    made.set_segment_bytes(bytes);
    made.start_match(1);
    made.join(1, viewers_each * layout.sites * layout.machines, 10'000);
    made.run_s(15);
    return made;
  }

  /// One request by hand, for the first viewer's next segment.
  simulated_connection& request(node_id at, const std::string& query) {
    const simulated_network::viewer& who = network->viewers.front();
    by_hand.emplace_back().get(network->world, network->edges[at], who.token, who.next, query);
    return by_hand.back();
  }

  std::optional<simulated_network> network;
  std::deque<simulated_connection> by_hand;
};
INSTANTIATE_TEST_SUITE_P(seeds, delivery, ::testing::Range<std::uint64_t>(1, 4));

TEST_P(delivery, a_quiet_site_answers_each_viewer_once_a_segment) {
  const auto seen = start({}, 1200).run_s(10);
  EXPECT_EQ(seen.own, 5 * 3600);
  EXPECT_EQ(seen.plain + seen.told_to_wait + seen.redirects + seen.abandoned, 0);
  EXPECT_LT(seen.longest_ms, 100);
}

TEST_P(delivery, a_wait_ends_in_time_although_the_base_is_still_being_fetched) {
  simulated_network& net = start({}, 1);
  const node_id at = net.viewers.front().at;
  net.edges[at].feed.fetch_ms = 8000;
  const millis asked_ms = net.world.now_ms();
  constexpr millis step_ms = 200;
  for (millis wait_ms = step_ms; wait_ms <= 4000; wait_ms += step_ms) {
    request(at, fmt::format("wait={}", wait_ms));
  }
  net.run_s(5);
  for (millis wait_ms = 0; const simulated_connection& each : by_hand) {
    wait_ms += step_ms;
    ASSERT_TRUE(each.last) << wait_ms;
    EXPECT_LE(each.last.value().first_byte_ms - asked_ms, wait_ms + answer_within_ms);
  }
}

TEST_P(delivery, closed_requests_give_up_their_places_under_a_sessions_limit) {
  simulated_network& net = start({}, 1);
  const simulated_network::viewer& who = net.viewers.front();
  const auto ask_ahead = [&](const std::string& query) -> simulated_connection& {
    by_hand.emplace_back().get(net.world, net.edges[who.at], who.token, who.next + 2, query);
    return by_hand.back();
  };
  for (int asked = 0; asked < 32; ++asked) {
    ask_ahead("wait=20000");
  }
  net.world.run_for(100);
  ASSERT_EQ(by_hand.back().last.value().status, 429);
  for (simulated_connection& each : by_hand) {
    each.hung_up = true;
  }
  net.world.run_for(1100);
  EXPECT_EQ(std::ranges::count_if(by_hand, [](const auto& each) { return !each.last; }), 0);
  const simulated_connection& next = ask_ahead("wait=100");
  net.world.run_for(500);
  EXPECT_EQ(next.last.value().status, 204);
}

TEST_P(delivery, eight_matches_at_other_phases_cost_the_main_one_nothing) {
  simulated_network& net = start({}, 1200);
  for (match_id match = 2; match <= 9; ++match) {
    net.start_match(match);
    net.join(match, 72, 200);
    net.world.run_for(250);
  }
  net.run_s(4);
  const auto seen = net.run_s(10);
  EXPECT_NEAR(seen.own, 5 * (3600 + 8 * 72), 72);
  EXPECT_EQ(seen.plain + seen.told_to_wait, 0);
  EXPECT_LT(seen.longest_ms, 120);
}

TEST_P(delivery, a_second_match_does_not_hide_that_a_machine_is_late) {
  simulated_network& net = start({}, 1000);
  net.start_match(2);
  net.join(2, 30, 200);
  net.edges[0].costs.write_us = 330;
  net.run_s(20);
  EXPECT_LT(net.edges[0].core.context().placement.bound(), 1000);
}

TEST_P(delivery, a_late_site_spills_until_it_is_on_time_to_others_that_have_little_time_in_hand) {
  simulated_network& net = start({.sites = 6, .machines = 1}, 400, {.write_us = 50, .render_ms = 1.2});
  EXPECT_GT(net.run_s(20).longest_ms, 200);
  net.edges[0].costs.slowdown = 2.3;
  EXPECT_GT(net.run_s(4).longest_ms, 450);
  const auto spilling = net.run_s(60);
  const auto settled = net.run_s(30);
  EXPECT_LT(settled.longest_ms, on_time_ms + simulated_connection::one_way_ms);
  EXPECT_EQ(settled.redirects, 0);
  EXPECT_EQ(spilling.redirects, 400 - net.edges[0].core.context().viewers.count());
  EXPECT_LT(spilling.redirects, 280);
}

TEST_P(delivery, a_late_site_keeps_its_viewers_if_they_would_make_the_others_late) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 400, {.write_us = 690, .render_ms = 0.01});
  net.edges[0].costs.slowdown = 2;
  EXPECT_LT(net.run_s(60).redirects, 20);
  const placement::placement_service& on_time = net.edges[1].core.context().placement;
  EXPECT_EQ(on_time.bound(), on_time.limit());
}

TEST_P(delivery, with_a_tenth_of_the_processor_video_stays_on_time_and_overlays_come_back) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 4000, {.render_ms = 0.6});
  net.set_costs({.render_ms = 0.6, .slowdown = 10});
  net.join(1, 300, 0);
  auto seen = net.run_s(20);
  EXPECT_EQ(seen.late + seen.abandoned + seen.redirects, 0);
  EXPECT_GT(seen.plain, 0);
  EXPECT_GT(seen.own, 0);

  net.join(1, 300, 1000);
  EXPECT_EQ(net.run_s(4).joins_refused, 300);

  net.set_costs({.render_ms = 0.6});
  net.run_s(6);
  net.join(1, 300, 1000);
  seen = net.run_s(10);
  EXPECT_EQ(seen.plain + seen.late + seen.joins_refused, 0);
}

TEST_P(delivery, a_machine_that_needs_most_of_a_players_timeout_to_write_sends_plain_from_the_start) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 4000, {.render_ms = 0.6});
  net.set_costs({.write_us = 16, .render_ms = 0.6, .slowdown = 10});
  const auto seen = net.run_s(20);
  EXPECT_EQ(seen.late + seen.abandoned, 0);
}

TEST_P(delivery, a_hedge_from_an_overloaded_machine_is_served_by_a_fallback_with_time_in_hand) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 1000);
  const simulated_network::viewer& who = net.viewers.front();
  net.edges[who.at].costs.write_us = 500;
  net.run_s(2);
  simulated_connection& too_soon = request(who.urls.at(1), "wait=3000&hedge=1");
  net.run_s(4);
  EXPECT_THAT(too_soon.last.value().headers, HasSubstr("Touchline-Stay: 1"));
  simulated_connection& hedge = request(who.urls.at(1), "wait=3000&hedge=1");
  net.run_s(2);
  EXPECT_EQ(hedge.last.value().status, 200);
}

TEST_P(delivery, a_crowd_ten_times_too_large_is_refused_and_those_admitted_are_on_time) {
  simulated_network& net = start({.machines = 1, .capacity = 1'000'000}, 100, {.slowdown = 20});
  net.join(1, 50'000, 30'000);
  const auto seen = net.run_s(40);
  EXPECT_GT(seen.joins_refused, 40'000);
  EXPECT_EQ(seen.late, 0);
  EXPECT_GT(net.viewers.size(), 1500);
}

TEST_P(delivery, too_much_compositing_costs_the_rarest_their_overlay_and_nobody_their_video) {
  const auto seen = start({}, 1200, {.render_ms = 25}).run_s(20);
  EXPECT_EQ(seen.late + seen.abandoned + seen.joins_refused, 0);
  EXPECT_GT(seen.plain, 0);
  EXPECT_LT(seen.plain, seen.own / 4);
}

TEST_P(delivery, a_backlog_that_fits_gives_nobody_plain_and_one_that_does_not_is_still_on_time) {
  for (const double render_ms : {1.5, 8.0}) {
    simulated_network& net = start({}, 1200, {.render_ms = render_ms});
    net.stalled = true;
    net.run_s(8);
    net.stalled = false;
    const auto seen = net.run_s(10);
    EXPECT_EQ(seen.late + seen.abandoned, 0) << render_ms;
    EXPECT_EQ(seen.plain > 0, render_ms > 2);
  }
}

TEST_P(delivery, a_slow_machine_costs_its_site_no_overlay) {
  simulated_network& net = start({}, 1200, {.render_ms = 1.2});
  net.edges[1].costs.slowdown = 10;
  const auto seen = net.run_s(30);
  EXPECT_EQ(seen.plain + seen.late + seen.abandoned, 0);
  EXPECT_LT(seen.longest_ms, 700);
}

TEST_P(delivery, a_frozen_machines_viewers_are_served_elsewhere_and_it_wakes_without_sending_plain) {
  simulated_network& net = start({.sites = 3, .machines = 2}, 500);
  net.edges[0].host.pause();
  auto seen = net.run_s(12);
  EXPECT_EQ(seen.plain + seen.late, 0);
  EXPECT_LT(seen.longest_ms, 1000);
  net.edges[0].host.resume();
  net.join(1, 120, 100);
  seen = net.run_s(6);
  EXPECT_EQ(seen.plain + seen.late + seen.joins_refused, 0);
}

TEST_P(delivery, large_segments_on_thin_links_are_on_time_and_joins_leave_room_for_lost_sites) {
  simulated_network& net =
      start({.sites = 6, .machines = 1}, 100, {.render_ms = 0.5, .link_mbit_s = 400}, 500'000);
  EXPECT_EQ(net.viewers.size(), 600);
  net.join(1, 1200, 20'000);
  const auto seen = net.run_s(30);
  EXPECT_EQ(seen.late + seen.plain + seen.abandoned, 0);
  EXPECT_NEAR(net.viewers.size(), 6 * 120, 6 * 15);
}

TEST_P(delivery, trouble_that_is_the_same_everywhere_moves_nobody) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 300);
  net.stalled = true;
  for (simulated_edge& each : net.edges) {
    each.feed.set_state(false, false);
  }
  net.run_s(10);
  for (const simulated_network::viewer& who : net.viewers) {
    ASSERT_EQ(who.url, 0);
  }
}

TEST_P(delivery, a_machine_that_is_cut_off_sends_its_waiting_viewers_on_at_once) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 300);
  net.edges[0].feed.set_state(false, true);
  const auto seen = net.run_s(4);
  EXPECT_EQ(seen.own, 2 * 900);
  EXPECT_LT(seen.longest_ms, 150);
}

TEST_P(delivery, short_waits_do_not_keep_a_viewer_at_a_machine_that_has_no_lease) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 1);
  net.world.run_for(1100);
  const simulated_network::viewer& who = net.viewers.front();
  net.edges[who.at].sessions.replicas_answer = false;
  simulated_connection connection;
  const millis began_ms = net.world.now_ms();
  while (net.world.now_ms() - began_ms < 5000 && (!connection.last || connection.last->status == 204)) {
    connection.get(net.world, net.edges[who.at], who.token, who.next - 1, "wait=0");
    net.world.run_until([&] { return connection.last.has_value(); }, 1000);
  }
  EXPECT_EQ(connection.last->status, 307);
  EXPECT_LT(net.world.now_ms() - began_ms, 500);
}

TEST_P(delivery, a_viewer_behind_live_gets_one_plain_segment_and_then_leaves_a_machine_that_has_no_lease) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 1);
  const simulated_network::viewer& who = net.viewers.front();
  const node_id at = who.at;
  const segment_number number = who.next;
  net.world.run_until([&] { return who.next > number; }, 3000);
  net.world.run_for(1200);
  net.edges[at].sessions.replicas_answer = false;
  for (const int status : {200, 307}) {
    simulated_connection& connection = by_hand.emplace_back();
    connection.get(net.world, net.edges[at], who.token, number, "wait=3000");
    net.world.run_until([&] { return connection.last.has_value(); }, 1000);
    EXPECT_EQ(connection.last.value().status, status);
  }
}

TEST_P(delivery, with_no_lease_anywhere_video_goes_on_without_preferences) {
  simulated_network& net = start({.machines = 1}, 1);
  net.edges[0].sessions.replicas_answer = false;
  simulated_connection& connection = request(0, "wait=3000");
  const auto seen = net.run_s(6);
  EXPECT_EQ(seen.plain, 3);
  EXPECT_EQ(seen.late + seen.own, 0);
  EXPECT_THAT(connection.last->viewer_box, HasSubstr(R"("preferences":null)"));
}

TEST_P(delivery, replicas_that_are_heard_and_give_no_lease_hold_up_one_segment_and_no_more) {
  simulated_network& net = start({.machines = 1}, 1);
  net.edges[0].sessions.replicas_answer = false;
  net.edges[0].sessions.replicas_heard = true;
  const auto first = net.run_s(4);
  EXPECT_GT(first.plain, 0);
  EXPECT_NEAR(first.longest_ms, promised_ms + 200, 250);
  const auto seen = net.run_s(6);
  EXPECT_EQ(seen.plain, 3);
  EXPECT_LT(seen.longest_ms, 100);
}

TEST_P(delivery, known_issue_the_segment_that_they_hold_up_is_late) {
  simulated_network& net = start({.machines = 1}, 1);
  net.edges[0].sessions.replicas_answer = false;
  net.edges[0].sessions.replicas_heard = true;
  const auto seen = net.run_s(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(seen.longest_ms, promised_ms), "");
}

TEST_P(delivery, a_viewer_whose_preferences_were_lost_gets_plain_at_once_where_it_is) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 1);
  for (simulated_edge& each : net.edges) {
    each.sessions.replicas_answer = false;
    each.sessions.all_lost = true;
  }
  const auto seen = net.run_s(6);
  EXPECT_EQ(seen.plain, 9);
  EXPECT_EQ(seen.redirects + seen.own, 0);
  EXPECT_LT(seen.longest_ms, 100);
}

TEST_P(delivery, only_a_request_that_is_held_for_longer_than_a_segment_is_noted_as_waiting) {
  simulated_network& net = start({.machines = 1}, 1);
  const simulated_network::viewer& who = net.viewers.front();
  EXPECT_EQ(net.edges[0].sessions.noted_waiting, 0);
  by_hand.emplace_back().get(net.world, net.edges[0], who.token, who.next + 2, "wait=25000");
  net.run_s(5);
  EXPECT_GT(net.edges[0].sessions.noted_waiting, 0);
}

TEST_P(delivery, a_stock_player_that_reloads_its_playlist_is_noted_as_waiting_only_in_a_stall) {
  simulated_network& net = start({.machines = 1}, 0);
  simulated_edge& machine = net.edges[0];
  const session_claims session{.session = {0, 1, 2}, .match = 1};
  machine.core.context().viewers.take(session, true);
  edge::playlist_handler playlists(machine.core.context());
  for (const bool stalled : {false, true}) {
    net.stalled = stalled;
    for (int reload = 0; reload < 6; ++reload) {
      playlists.live({{}, by_hand.emplace_back().open(machine), session, machine.feed.match(1)});
      net.run_s(1);
    }
    EXPECT_EQ(net.edges[0].sessions.noted_waiting > 0, stalled);
  }
}

TEST_P(delivery, a_scripts_live_playlist_starts_at_the_first_receipt_but_has_three_segments) {
  simulated_network& net = start({.machines = 1}, 1);
  simulated_edge& machine = net.edges[0];
  feed::match& match = machine.feed.match(1);
  while (match.next() < 12) {
    feed::held_seal held;
    held.sealed.set_number(match.next());
    held.sealed.set_duration_ms(segment_period_ms);
    held.sealed.set_target_duration_s(6);
    match.seals.push_back(std::make_shared<feed::held_seal>(held));
  }
  edge::playlist_handler playlists(machine.core.context());
  const std::vector<http::http_field> fields{{"User-Agent", "Mozilla/5.0"}, {"Origin", "https://a.example"}};
  const auto master = [&](segment_number first_receipt) {
    session_claims session = net.viewers.front().session;
    session.first_receipt = first_receipt;
    playlists.master({{.fields = fields}, by_hand.emplace_back().open(machine), session, match});
    return by_hand.back().last.value().viewer_box;
  };
  EXPECT_THAT(master(6), ::testing::HasSubstr("/live.m3u8?from=6\n"));
  EXPECT_THAT(master(12), ::testing::HasSubstr("/live.m3u8?from=9\n"));
  match.info.set_ended_ms(1);
  EXPECT_THAT(master(6), ::testing::HasSubstr("/live.m3u8\n"));
}

TEST_P(delivery, a_change_while_the_composite_is_being_made_gets_the_new_one) {
  simulated_network& net = start({.machines = 1}, 1, {.render_ms = 100});
  simulated_network::viewer& who = net.viewers.front();
  net.world.run_for(1050);
  who.session.first_choice = nth(399);
  net.edges[0].sessions.set(who.session.session, nth(399));
  EXPECT_EQ(net.run_s(1).own, 1);
}

TEST_P(delivery, a_204_is_put_off_for_a_segment_that_exists_but_only_as_long_as_the_protocol_allows) {
  simulated_network& net = start({.machines = 1}, 1);
  net.set_costs({.render_ms = 1500});
  const millis began_ms = net.world.now_ms();
  simulated_connection& before = request(0, "wait=500");
  simulated_connection& during = request(0, "wait=1100");
  net.run_s(2);
  EXPECT_EQ(before.last->status, 204);
  EXPECT_NEAR(before.last->first_byte_ms - began_ms, 530, 10);
  EXPECT_EQ(during.last->status, 204);
  EXPECT_GT(during.last->first_byte_ms - began_ms, 1300);
  EXPECT_LT(during.last->first_byte_ms - began_ms, 1130 + answer_within_ms);
}

TEST_P(delivery, a_request_that_was_read_long_after_its_wait_ended_is_not_put_off_further) {
  simulated_network& net = start({.machines = 1}, 1);
  net.set_costs({.render_ms = 1500});
  net.world.run_for(1010);
  net.edges[0].host.pause();
  simulated_connection& connection = request(0, "wait=200");
  net.world.run_for(1000);
  net.edges[0].host.resume();
  net.world.run_for(20);
  ASSERT_TRUE(connection.last);
  EXPECT_EQ(connection.last->status, 204);
}

TEST_P(delivery, a_late_burst_that_was_the_last_of_its_match_does_not_lower_the_bound) {
  simulated_network& net = start({.machines = 1}, 1000);
  net.edges[0].costs.write_us = 900;
  net.run_s(2);
  net.edges[0].costs.write_us = 9;
  net.stalled = true;
  net.run_s(20);
  EXPECT_EQ(net.edges[0].core.context().placement.bound(), 10'000);
}

TEST_P(delivery, compositing_waits_while_there_are_responses_to_write) {
  simulated_network& net = start({.machines = 1}, 3000, {.write_us = 50, .render_ms = 0.5});
  net.seen = {};
  const std::uint64_t before = net.edges[0].compositor.rendered;
  net.world.run_for(1000 + 60);
  EXPECT_GT(net.seen.own, 600);
  EXPECT_LT(net.edges[0].compositor.rendered - before, 50);  // unhindered, it would have made 120
}

TEST_P(delivery, every_open_request_of_a_session_that_turns_out_to_have_ended_is_refused) {
  simulated_network& net = start({.machines = 1}, 1);
  const simulated_network::viewer& who = net.viewers.front();
  net.edges[0].sessions.replicas_answer = false;
  for (segment_number back = 1; back <= 5; ++back) {
    by_hand.emplace_back().get(net.world, net.edges[0], who.token, who.next - back, "wait=2000");
  }
  net.world.run_for(50);
  net.edges[0].sessions.all_ended = true;
  net.world.run_for(500);
  for (const simulated_connection& connection : by_hand) {
    EXPECT_EQ(connection.last.value().status, 403);
  }
}

TEST_P(delivery, a_hedge_is_told_to_stay_at_no_cost_until_the_viewers_machine_falls_silent) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 1);
  const node_id own = net.viewers.front().at;
  const node_id fallback = net.viewers.front().urls.at(1);
  const std::size_t leases = net.edges[fallback].sessions.attached;
  const std::string query = "wait=3000&hedge=1&from=" + std::to_string(own);
  simulated_connection& first = request(fallback, query);
  net.world.run_for(150);
  ASSERT_TRUE(first.last);
  EXPECT_THAT(first.last->headers, HasSubstr("Touchline-Stay: 1"));
  EXPECT_EQ(net.edges[fallback].sessions.attached, leases);

  net.edges[own].host.pause();
  simulated_connection& second = request(fallback, query);
  net.run_s(2);
  EXPECT_EQ(second.last->status, 200);
}

TEST_P(delivery, a_viewer_who_cannot_reach_a_healthy_machine_is_served_and_not_sent_back) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 1);
  simulated_network::viewer& who = net.viewers.front();
  const node_id fallback = who.urls.at(1);
  who.at = fallback;
  const auto avoided_by_guest = [&] {
    return net.edges[fallback].core.context().viewers.find(who.session.session)->place.avoids;
  };
  net.run_s(10);
  EXPECT_EQ(avoided_by_guest(), who.session.nearest_site);
}

TEST_P(delivery, a_viewer_whose_machine_failed_may_go_back) {
  simulated_network& net = start({.sites = 3, .machines = 1}, 1);
  simulated_network::viewer& who = net.viewers.front();
  net.edges[who.at].host.pause();
  net.run_s(3);
  net.edges[who.urls[0]].host.resume();
  net.run_s(7);
  EXPECT_EQ(net.edges[who.urls[1]].core.context().viewers.find(who.session.session)->place.avoids,
            std::nullopt);
}

}  // namespace
}  // namespace touchline::testing
