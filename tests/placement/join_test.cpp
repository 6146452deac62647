#include <set>

#include "placement/match_day.h"

namespace touchline::testing {
namespace {

using joins = seeded_test;
INSTANTIATE_TEST_SUITE_P(placement, joins, seeds());

TEST_P(joins, stay_in_their_own_site_and_spread_evenly) {
  match_day day({.sites = 2, .machines = 25, .capacity = 500, .seed = GetParam()});
  day.fill(400);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
  EXPECT_EQ(day.audience.away_from_home(), 0);
  EXPECT_LE(day.fullest_machine(), 400 * 1.04);
}

TEST(full_links, slow_the_joins_of_a_site_or_of_the_network_only_once_an_eighth_of_it_has_them) {
  match_day day({.sites = 4, .machines = 10});
  const auto told_once_full = [&](node_id machines) {
    for (node_id id = 0; id < machines; ++id) {
      day.sites[id].own_link_room = -10;
    }
    day.sites.world.run_for(2000);
    return std::pair(day.sites[9].others_link_room, day.sites[39].others_link_room);
  };
  EXPECT_EQ(told_once_full(1), std::pair(0L, 0L));
  EXPECT_EQ(told_once_full(2), std::pair(-20L, 0L));
  EXPECT_EQ(told_once_full(5), std::pair(-50L, -50L));
}

TEST(full_links, stop_no_joins_by_hearsay_after_every_machine_has_lost_the_feed) {
  match_day day({.sites = 4});
  day.fill(50);
  for (const bool has_feed : {false, true}) {
    for (node_id id = 0; id < day.sites.count(); ++id) {
      day.sites[id].has_feed = has_feed;
      day.sites[id].own_link_room = has_feed ? -1 : 0;
    }
    day.run_s(4);
  }
  EXPECT_EQ(day.sites[0].service->limit(), 100);
}

TEST_P(joins, mostly_go_to_the_owner_of_their_combination) {
  match_day day({.sites = 1, .machines = 5, .capacity = 500, .seed = GetParam()});
  day.fill(400);
  const auto at_owner = std::ranges::count_if(day.audience.viewers, [&](const auto& who) {
    return who.at == day.sites[0].owner_of(1, who.session.first_choice);
  });
  EXPECT_GT(at_owner, 1500);  // of 2,000; chance would give 400
}

TEST_P(joins, that_overflow_their_owner_stay_together) {
  match_day day({.sites = 1, .machines = 40, .capacity = 500, .seed = GetParam()});
  day.fill(200);  // 20 combinations, each with two machines' worth of viewers
  std::set<std::pair<node_id, combination>> wanted_at;
  for (const auto& who : day.audience.viewers) {
    wanted_at.emplace(who.at, who.session.first_choice);
  }
  EXPECT_LT(wanted_at.size(), 300);  // of 800, nearly all of which chance would fill
}

TEST_P(joins, fill_every_slot_through_one_site_and_then_are_refused) {
  match_day day({.sites = 12, .machines = 4, .capacity = 20, .seed = GetParam()});
  day.audience.join(0, 960, 1000);
  day.run_s(4);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
  day.audience.join(3, 50, 1000);
  day.run_s(4);
  EXPECT_EQ(day.audience.seen.joins_refused, 50);
  for (node_id id = 0; id < day.sites.count(); ++id) {
    EXPECT_EQ(day.sites[id].viewer_count(), 20);
  }
}

TEST_P(joins, take_a_slot_the_moment_it_is_freed) {
  match_day day({.capacity = 5, .seed = GetParam()});
  day.fill(5);
  day.audience.leave(day.audience.viewers.back());
  day.audience.join(0, 1, 0);
  day.run_s(1);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
  EXPECT_EQ(day.served(), 60);
}

TEST_P(joins, spill_to_near_sites_first) {
  match_day day({.sites = 20, .machines = 2, .seed = GetParam()});
  day.audience.join(0, 260, 4000);
  day.run_s(6);
  const auto round_trip = [&](site_id site) { return cluster::round_trip_ms(day.sites.map, 0, site) + 1; };
  const double nearest_ms = round_trip(cluster::sites_near(day.sites.map, 0).front());
  EXPECT_EQ(day.sites.viewers_at(0), 200);
  for (const auto& who : day.audience.viewers) {
    EXPECT_LE(round_trip(day.sites.site_of(who.at)), 2 * nearest_ms);
  }
}

TEST_P(joins, leave_a_full_link_for_a_site_that_has_had_one_slow_burst_but_not_as_a_crowd) {
  match_day day({.sites = 2, .machines = 1, .capacity = 2000, .seed = GetParam()});
  day.fill(200);
  day.sites[0].link_full = true;
  const double usual_ms = std::exchange(day.sites[1].ms_per_write, 2);
  day.run_s(2);
  day.sites[1].ms_per_write = usual_ms;
  day.audience.join(0, 20, 8000);
  day.run_s(9);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
  EXPECT_EQ(day.sites.viewers_at(1), 220);
  day.audience.join(0, 1500, 1000);
  day.run_s(2);
  EXPECT_LT(day.sites.viewers_at(1), 600);
}

TEST_P(joins, load_machines_in_proportion_to_their_size) {
  match_day day(
      {.sites = 1, .machines = 3, .capacity = 4000, .seed = GetParam(), .capacity_of = [](node_id id) {
         return 1000U << id;
       }});
  day.audience.join(0, 3500, 4000);
  day.run_s(6);
  for (node_id id = 0; id < 3; ++id) {
    EXPECT_NEAR(day.sites[id].viewer_count(), 500 << id, 0.08 * (500 << id));
  }
}

TEST_P(joins, are_quick_past_dead_and_frozen_machines_and_sites) {
  match_day day({.sites = 5, .machines = 4, .capacity = 50, .seed = GetParam()});
  const auto near = cluster::sites_near(day.sites.map, 0);
  day.sites.kill(1);
  day.sites.world[2].pause();
  day.sites.isolate(near[0]);
  day.kill_site(near[1]);
  day.audience.join(0, 500, 5000);
  day.run_s(8);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
  EXPECT_EQ(day.served(), 500);
  EXPECT_LT(day.audience.seen.slowest_join_ms, 600);
}

TEST_P(joins, fill_every_slot_with_the_origins_down) {
  match_day day({.sites = 6, .capacity = 20, .seed = GetParam()});
  day.sites.kill(day.sites.origin());
  for (node_id id = 0; id < day.sites.count(); ++id) {
    day.sites[id].has_feed = false;
  }
  day.run_s(5);
  day.audience.join(0, 370, 3000);
  day.run_s(6);
  EXPECT_EQ(day.served(), 360);
  EXPECT_EQ(day.audience.seen.joins_refused, 10);
}

TEST_P(joins, reach_a_site_that_has_lost_only_the_origins) {
  match_day day({.sites = 3, .capacity = 100, .seed = GetParam()});
  day.sites.world.cut(day.sites.machines_of(2), {day.sites.origin()});
  day.run_s(6);
  day.audience.join(0, 900, 9000);
  day.run_s(11);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
}

TEST_P(joins, avoid_a_machine_that_lacks_the_feed_while_others_have_room) {
  match_day day({.sites = 2, .seed = GetParam()});
  day.sites[1].has_feed = false;
  day.audience.join(0, 400, 2000);
  day.run_s(4);
  EXPECT_EQ(day.sites[1].viewer_count(), 0);
  EXPECT_EQ(day.served(), 400);
}

TEST_P(joins, leave_no_reservation_behind_at_a_machine_that_answered_late) {
  match_day day({.sites = 1, .seed = GetParam()});
  day.sites.world[1].pause();
  day.audience.join(0, 60, 200);
  day.run_s(2);
  day.sites.world[1].resume();
  day.run_s(1);
  EXPECT_EQ(day.sites.viewers_at(0), 60);
}

TEST_P(joins, get_a_distinct_session_in_a_shard_of_their_machine_and_fallbacks_in_other_sites) {
  match_day day({.sites = 6, .seed = GetParam()});
  day.fill(20);
  std::set<session_id> sessions;
  for (const auto& who : day.audience.viewers) {
    sessions.insert(who.session.session);
    EXPECT_EQ(day.sites.map.shards(static_cast<int>(who.session.session.shard)).home(), who.urls.front());
    std::set<site_id> sites;
    for (const node_id url : who.urls) {
      sites.insert(day.sites.site_of(url));
    }
    EXPECT_EQ(sites.size(), 5);
  }
  EXPECT_EQ(sessions.size(), 360);
}

TEST(refusals, cost_almost_no_messages_and_spread_the_retries) {
  match_day day({.sites = 8});
  day.fill(100);
  const std::uint64_t before = day.messages();
  day.audience.join(0, 50'000, 5000);
  day.run_s(5);
  EXPECT_LT(day.messages() - before, 5000);
  std::set<int> delays;
  for (int refusal = 0; refusal < 1000; ++refusal) {
    delays.insert(day.sites[0].service->retry_after_s());
  }
  EXPECT_GE(*delays.begin(), 2);
  EXPECT_LE(*delays.rbegin(), 30);
  EXPECT_GT(delays.size(), 20);
}

}  // namespace
}  // namespace touchline::testing
