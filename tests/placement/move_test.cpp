
#include <gtest/gtest-spi.h>

#include "placement/failover_policy.h"
#include "placement/match_day.h"

namespace touchline::testing {
namespace {

using moves = seeded_test;
INSTANTIATE_TEST_SUITE_P(placement, moves, seeds());

TEST_P(moves, settle_two_lost_sites_under_the_bound_and_hurt_no_bystander) {
  match_day day({.sites = 8, .capacity = 170, .seed = GetParam()});
  day.fill(120);
  day.audience.note_fault();
  day.sites.isolate(0);
  day.run_s(10);
  EXPECT_LE(day.fullest_machine(), 170);
  day.run_s(50);
  day.kill_site(cluster::sites_near(day.sites.map, 0).front());
  day.run_s(10);
  EXPECT_LE(day.fullest_machine(), 170);
  day.run_s(30);
  EXPECT_EQ(day.served(), 2880);
  EXPECT_EQ(day.audience.seen.bystanders_hurt, 0);
}

TEST_P(moves, leave_the_displaced_in_the_reserve_until_there_is_room) {
  match_day day({.seed = GetParam()});
  day.fill(100);
  day.kill_site(0);
  day.run_s(30);
  EXPECT_EQ(day.served(), 1200);
  EXPECT_EQ(day.audience.seen.bystanders_hurt, 0);
  EXPECT_LE(day.fullest_machine(), 200);
  day.restart_site(0);
  day.run_s(10);
  EXPECT_EQ(day.fullest_machine(), 100);
}

TEST_P(moves, serve_everyone_even_when_the_reserve_is_used_up) {
  match_day day({.seed = GetParam()});
  day.fill(100);
  for (const site_id site : {0, 1, 2}) {
    day.kill_site(site);
  }
  day.run_s(5);
  EXPECT_EQ(day.served(), 1200);
}

TEST_P(moves, bring_viewers_home_gradually_and_only_once) {
  match_day day({.sites = 6, .capacity = 300, .seed = GetParam()});
  day.fill(200);
  day.kill_site(0);
  day.run_s(60);
  day.restart_site(0);
  day.run_s(12);
  EXPECT_EQ(day.sites.viewers_at(0), 0);
  day.run_s(10);
  EXPECT_GT(day.sites.viewers_at(0), 0);
  EXPECT_LT(day.sites.viewers_at(0), 400);
  day.run_s(40);
  EXPECT_EQ(day.audience.away_from_home(), 0);
  EXPECT_LE(day.fullest_machine(), 210);
  day.run_s(120);
  EXPECT_LE(day.max_moves(), 2);
}

TEST_P(moves, give_a_restarted_machine_of_a_lone_site_its_share_back) {
  match_day day({.sites = 1, .machines = 5, .capacity = 300, .seed = GetParam()});
  day.fill(200);
  day.sites.kill(2);
  day.run_s(20);
  day.sites.start(2);
  day.run_s(90);
  EXPECT_GE(day.sites[2].viewer_count(), 170);
  EXPECT_LE(day.max_moves(), 2);
}

TEST_P(moves, that_go_home_while_another_site_is_lost_make_nobody_late_and_move_nobody_else) {
  match_day day({.sites = 6, .capacity = 300, .seed = GetParam()});
  day.fill(150);
  day.kill_site(0);
  day.run_s(60);
  day.restart_site(0);
  day.run_s(5);
  day.kill_site(3);
  day.run_s(31);
  EXPECT_EQ(day.audience.seen.late, 0);
  EXPECT_EQ(day.served(), 2700);
  for (const auto& who : day.audience.viewers) {
    if (who.hurt) {
      EXPECT_EQ(who.session.nearest_site, 0);
      EXPECT_EQ(day.sites.site_of(who.at), 0);
    }
  }
}

TEST_P(moves, do_not_drift_home_to_a_site_that_keeps_failing) {
  match_day day({.sites = 6, .capacity = 300, .seed = GetParam()});
  day.fill(150);
  day.kill_site(0);
  day.run_s(60);
  for (int restarts = 0; restarts < 3; ++restarts) {
    day.restart_site(0);
    day.run_s(10);
    EXPECT_EQ(day.sites.viewers_at(0), 0);
    day.kill_site(0);
    day.run_s(5);
  }
  EXPECT_EQ(day.audience.seen.bystanders_hurt, 0);
}

TEST_P(moves, bring_viewers_home_within_a_minute_although_machines_keep_failing_elsewhere) {
  match_day day({.sites = 6, .capacity = 300, .seed = GetParam()});
  day.fill(150);
  day.kill_site(0);
  day.run_s(10);
  day.restart_site(0);
  for (int failures = 0; failures < 6; ++failures) {
    day.sites.kill(17);
    day.run_s(5);
    day.sites.start(17);
    day.run_s(5);
  }
  EXPECT_EQ(std::ranges::count_if(day.audience.viewers,
                                  [&](const auto& who) {
                                    return who.session.nearest_site == 0 && day.sites.site_of(who.at) != 0;
                                  }),
            0);
}

TEST_P(moves, empty_a_drained_site_promptly) {
  match_day day({.capacity = 150, .seed = GetParam()});
  day.fill(100);
  day.audience.viewers.front().stock_player = true;
  day.run_s(2);
  day.sites.set_state(day.sites.machines_of(0), cluster::draining);
  day.audience.join(0, 30, 1000);
  day.run_s(5);
  EXPECT_EQ(day.sites.viewers_at(0), 0);
  EXPECT_EQ(day.served(), 1230);
  EXPECT_EQ(day.audience.seen.late, 0);
  EXPECT_LE(day.fullest_machine(), 151);
}

TEST_P(moves, empty_a_drained_machine_into_the_reserve_when_all_is_full) {
  match_day day({.seed = GetParam()});
  day.fill(100);
  day.sites.set_state({4}, cluster::draining);
  day.run_s(6);
  EXPECT_EQ(day.sites[4].viewer_count(), 0);
  EXPECT_EQ(day.served(), 1200);
}

void slow_down(simulated_machine& machine, double times) {
  machine.ms_per_write *= times;
  machine.silent_when_behind = false;
}

TEST_P(moves, relieve_a_slow_site_gradually_and_without_bouncing) {
  match_day day({.capacity = 1000, .seed = GetParam()});
  day.fill(600);
  day.run_s(30);
  for (const node_id id : day.sites.machines_of(0)) {
    slow_down(day.sites[id], 16);
  }
  day.run_s(12);
  EXPECT_GT(day.sites.viewers_at(0), 1500);
  day.audience.join(0, 100, 1000);
  day.run_s(120);
  EXPECT_LT(day.sites.viewers_at(0), 563);  // a burst of 300 ms
  EXPECT_GT(day.sites.viewers_at(0), 400);
  EXPECT_LE(day.max_moves(), 1);

  for (const node_id id : day.sites.machines_of(0)) {
    slow_down(day.sites[id], 1.0 / 16);
  }
  day.run_s(90);
  EXPECT_EQ(day.audience.away_from_home(), 0);
}

TEST_P(moves, relieve_one_slow_machine_inside_its_site) {
  match_day day({.capacity = 1000, .seed = GetParam()});
  day.fill(600);
  day.run_s(30);
  slow_down(day.sites[1], 16);
  day.run_s(60);
  EXPECT_LT(day.sites[1].viewer_count(), 380);
  EXPECT_EQ(day.audience.away_from_home(), 0);
}

/// Gives the viewers of the fullest machine. 700 make a burst of 280 ms.
std::uint32_t fill_a_somewhat_quicker_site(std::uint64_t seed) {
  match_day day({.capacity = 1000, .seed = seed});
  day.fill(600);
  day.run_s(30);
  const std::array times{11.0, 5.5, 4.0, 4.0};  // bursts of 660, 330 and 240 ms
  for (node_id id = 0; id < day.sites.count(); ++id) {
    slow_down(day.sites[id], times.at(day.sites.site_of(id)));
  }
  day.run_s(120);
  EXPECT_GT(day.audience.seen.moves, 300);
  EXPECT_LE(day.max_moves(), 1);
  EXPECT_LE(day.sites.viewers_at(1), 1800);
  return day.fullest_machine();
}

TEST_P(moves, fill_a_somewhat_quicker_site_only_as_far_as_it_stays_on_time) {
  EXPECT_LT(fill_a_somewhat_quicker_site(GetParam()), 700);
}

/// With these seeds of the first 300, the median of three windows is too hopeful.
TEST(moves_in_rare_orders, fill_a_somewhat_quicker_site_only_as_far_as_it_stays_on_time) {
  std::uint32_t fullest = 0;
  for (const std::uint64_t seed : {26, 100, 167, 175, 189, 198}) {
    fullest = std::max(fullest, fill_a_somewhat_quicker_site(seed));
  }
  EXPECT_LT(fullest, 700);
}

TEST_P(moves, neither_move_nor_spill_to_a_site_that_is_only_just_on_time) {
  match_day day({.capacity = 1000, .seed = GetParam()});
  day.fill(600);
  day.run_s(30);
  const std::array times{11.0, 5.5, 4.8, 4.8};  // bursts of 660, 330 and 288 ms
  for (node_id id = 0; id < day.sites.count(); ++id) {
    slow_down(day.sites[id], times.at(day.sites.site_of(id)));
  }
  day.run_s(20);
  day.fill(50);
  day.run_s(60);
  EXPECT_EQ(day.audience.seen.moves, 0);
  EXPECT_EQ(day.audience.away_from_home(), 0);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
}

TEST_P(moves, send_a_late_sites_surge_to_all_its_machines_and_not_only_the_last_on_time) {
  match_day day({.capacity = 2000, .seed = GetParam()});
  day.fill(600);
  day.run_s(30);
  for (node_id id = 0; id < day.sites.count(); ++id) {
    slow_down(day.sites[id], id % 3 == 0 ? 9.6 : 12);  // bursts of 288 and 360 ms
  }
  day.run_s(12);
  day.fill(400);
  EXPECT_LT(day.fullest_machine(), 1200);  // the mean is 1,000, and all joins would make 1,800
}

TEST_P(moves, count_nobody_twice_for_long_after_a_mass_reconnect) {
  match_day day({.seed = GetParam()});
  day.fill(80);
  for (auto& who : day.audience.viewers) {
    day.audience.disconnect(who);
  }
  day.run_s(10);
  EXPECT_LE(day.fullest_machine(), 100);
  day.audience.join(1, 240, 1000);
  day.run_s(3);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
}

TEST_P(moves, count_nobody_twice_for_long_after_a_site_has_thawed) {
  match_day day({.seed = GetParam()});
  day.fill(50);
  const std::vector<node_id> frozen = day.sites[0].view.machines_of(0);
  std::ranges::for_each(frozen, [&](node_id id) { day.sites.world[id].pause(); });
  day.run_s(8);
  std::ranges::for_each(frozen, [&](node_id id) { day.sites.world[id].resume(); });
  day.run_s(7);
  std::size_t places = 0;
  for (site_id site = 0; std::cmp_less(site, day.sites.map.sites_size()); ++site) {
    places += day.sites.viewers_at(site);
  }
  EXPECT_EQ(places, day.audience.viewers.size());
}

TEST_P(moves, leave_no_slots_behind_when_viewers_keep_failing_over) {
  match_day day({.seed = GetParam()});
  day.fill(80);
  for (int round = 0; round < 5; ++round) {
    for (auto& who : day.audience.viewers) {
      day.audience.disconnect(who);
    }
    day.run_s(2);
  }
  day.run_s(10);
  day.audience.join(1, 100, 1000);
  day.run_s(3);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
}

TEST_P(moves, keep_one_slot_for_a_viewer_who_is_between_machines) {
  match_day day({.seed = GetParam()});
  day.fill(100);
  for (auto& who : day.audience.viewers) {
    day.audience.disconnect(who);
  }
  day.run_s(2);
  for (auto& who : day.audience.viewers) {
    who.retrying = true;  // backing off, and asking nobody
  }
  day.run_s(10);
  day.audience.join(1, 100, 1000);
  day.run_s(3);
  EXPECT_EQ(day.audience.seen.joins_refused, 100);
}

TEST(redirects, end_when_two_machines_each_think_only_itself_drained) {
  match_day day({.sites = 1, .machines = 2});
  day.fill(1);
  for (const node_id id : {0, 1}) {
    cluster::cluster_map own = day.sites.map;
    own.set_epoch(2);
    own.mutable_nodes(static_cast<int>(id))->set_state(cluster::draining);
    day.sites[id].view.adopt(own);
  }
  int hops = 0;
  for (std::optional<node_id> at = 0; at && hops < 100; ++hops) {
    at = day.sites[*at].service->redirect_unplaced(day.audience.viewers.front().session, {}, hops > 0, 1);
  }
  EXPECT_GT(hops, 1);
  EXPECT_LE(hops, 7);
}

/// Reserves twice its limit, and leaves `session` as one that has no place.
void overfill(simulated_machine& machine, session_claims& session) {
  while (machine.viewer_count() < 2 * machine.service->limit()) {
    ++session.session.random;
    machine.reserve({.session = session, .choice = session.first_choice}, false);
  }
  ++session.session.random;
}

TEST(redirects, for_want_of_room_end_after_one) {
  match_day day({.sites = 1, .machines = 2});
  day.fill(1);
  session_claims session = day.audience.viewers.front().session;
  overfill(day.sites[0], session);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {}, false, 1), 1);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {}, true, 1), std::nullopt);
}

TEST(redirects, for_want_of_room_try_a_site_that_the_viewer_may_have_left_last_and_once_a_segment) {
  match_day day({.sites = 3, .machines = 1});
  day.fill(1);
  day.kill_site(2);
  day.run_s(10);
  session_claims session = day.audience.viewers.front().session;
  overfill(day.sites[0], session);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {1}, false, 6), std::nullopt);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {1, true}, false, 7), 1);
  day.run_s(2);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {1, true}, false, 8), 1);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {1, true}, false, 8), std::nullopt);
}

TEST(redirects, of_a_stock_player_take_room_once_and_then_lead_to_the_same_machine) {
  match_day day({.sites = 1, .machines = 2});
  day.fill(1);
  session_claims session = day.audience.viewers.front().session;
  const auto redirect = [&day](const session_claims& whom, std::uint64_t segment) {
    return day.sites[0].service->redirect_unplaced(whom, {.guessed = true}, false, segment);
  };
  overfill(day.sites[0], session);
  const session_claims sent = session;
  EXPECT_EQ(redirect(sent, 1), 1);
  overfill(day.sites[1], session);
  day.run_s(2);
  EXPECT_EQ(redirect(session, 2), std::nullopt);
  EXPECT_EQ(redirect(sent, 2), 1);
  EXPECT_EQ(redirect(sent, 2), std::nullopt) << "it did not get that segment there";
  for (std::uint64_t segment = 3; segment < 10; ++segment) {
    EXPECT_EQ(redirect(sent, segment), 1) << "a player that fills its buffer is in no loop";
  }
}

/// Its edge has only just died, so the hint of room there is still believed.
TEST(redirects, of_a_stock_player_that_comes_straight_back_go_to_another_site_and_then_end) {
  match_day day({.sites = 3, .machines = 1});
  day.fill(1);
  session_claims session = day.audience.viewers.front().session;
  overfill(day.sites[0], session);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {1, true}, false, 7), 2);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {1, true}, false, 7), 1);
  EXPECT_EQ(day.sites[0].service->redirect_unplaced(session, {1, true}, false, 7), std::nullopt);
}

TEST(redirects, from_a_drained_machine_go_on_however_fast_a_player_asks_for_parts) {
  match_day day({.sites = 1, .machines = 2});
  day.fill(1);
  day.sites.set_state({0}, cluster::draining);
  for (std::uint64_t part = 1; part <= 14; ++part) {
    EXPECT_EQ(day.sites[0].service->redirect_unplaced(day.audience.viewers.front().session, {}, false, part),
              1);
  }
}

TEST(redirects, from_a_drained_machine_pass_over_a_frozen_one_until_it_wakes) {
  match_day day({.sites = 4, .machines = 2});
  day.fill(1);
  const auto who = day.audience.viewers.front();
  day.sites.set_state({who.at}, cluster::draining);
  const auto target_after_s = [&](millis seconds) {
    day.run_s(seconds);
    return day.sites[who.at].service->redirect_unplaced(who.session, {}, false, 1).value_or(who.at);
  };
  const node_id usual = target_after_s(1);
  ASSERT_NE(usual, who.at);
  EXPECT_EQ(target_after_s(2), usual);
  day.sites.world[usual].pause();
  target_after_s(1);
  const node_id other = target_after_s(1);
  EXPECT_NE(other, usual);
  EXPECT_NE(other, who.at);
  day.sites.world[usual].resume();
  EXPECT_EQ(target_after_s(2), usual);
}

/// Nothing is due from that machine, so only the first redirect's probe can show its silence.
TEST(redirects, known_issue_the_first_from_a_drained_machine_lead_to_a_frozen_one) {
  match_day day({.sites = 4, .machines = 2});
  day.fill(1);
  const auto who = day.audience.viewers.front();
  day.sites.set_state({who.at}, cluster::draining);
  const auto target = [&] { return day.sites[who.at].service->redirect_unplaced(who.session, {}, false, 1); };
  day.run_s(1);
  const node_id usual = target().value();
  day.run_s(2);
  day.sites.world[usual].pause();
  day.run_s(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(target(), usual), "");
}

TEST(redirects, from_a_drained_machine_do_not_lead_back_to_the_site_that_the_viewer_left) {
  match_day day({.sites = 4});
  day.fill(1);
  const auto who = day.audience.viewers.front();
  const node_id fallback = who.urls[1];
  day.sites.set_state({fallback}, cluster::draining);
  day.run_s(1);
  const site_id left = day.sites[fallback].view.node(who.at).site();
  const std::optional<node_id> to =
      day.sites[fallback].service->redirect_unplaced(who.session, {left}, false, 1);
  EXPECT_NE(to.value_or(who.at), who.at);
}

TEST(redirects, try_every_replica_and_then_end_when_none_can_serve) {
  match_day day({.sites = 6});
  day.fill(1);
  const auto& who = day.audience.viewers.front();
  std::vector<node_id> visited;
  for (std::optional<node_id> at = who.at; at && visited.size() < 100;) {
    visited.push_back(*at);
    at = day.sites[*at].service->alternative(who.session, [](node_id) { return false; });
  }
  ASSERT_LE(visited.size(), 10);
  visited.resize(5);
  EXPECT_TRUE(std::ranges::is_permutation(visited, who.urls));
  EXPECT_EQ(visited, placement::route_of(day.sites[0].view, who.session.session, who.at));
}

TEST(routes, put_replicas_that_are_out_of_service_last) {
  match_day day({.sites = 6});
  day.fill(1);
  const auto& who = day.audience.viewers.front();
  day.sites.set_state({who.urls[1]}, cluster::dead);
  const std::vector<node_id> route = day.sites[0].service->route(who.session, who.at);
  EXPECT_TRUE(std::ranges::is_permutation(route, who.urls));
  EXPECT_EQ(route.front(), who.urls[0]);
  EXPECT_EQ(route.back(), who.urls[1]);
}

TEST(routes, never_begin_with_a_site_and_the_one_nearest_to_it) {
  match_day day({.sites = 12});
  day.fill(1);
  const cluster::map_view& view = day.sites[0].view;
  for (const auto& who : day.audience.viewers) {
    const site_id own = view.node(who.urls[0]).site();
    const site_id fallback = view.node(who.urls[1]).site();
    EXPECT_NE(cluster::sites_near(view.map(), own).front(), fallback);
    EXPECT_NE(cluster::sites_near(view.map(), fallback).front(), own);
  }
}

/// A stock player has time for two machines that do not answer, and a slow fallback may be one of them.
TEST(routes, end_with_the_sites_that_are_likeliest_to_be_lost_with_the_first) {
  match_day day({.sites = 12});
  day.fill(1);
  const cluster::map_view& view = day.sites[0].view;
  const placement::site_neighbours neighbours(view.map());
  for (const auto& who : day.audience.viewers) {
    EXPECT_TRUE(std::is_partitioned(who.urls.begin() + 1, who.urls.end(), [&](node_id fallback) {
      return !neighbours.are_neighbours(view.node(who.urls[0]).site(), view.node(fallback).site());
    }));
  }
}

}  // namespace
}  // namespace touchline::testing
