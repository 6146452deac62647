#include <gtest/gtest.h>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

/// The parameter seeds the phases of the nodes' timers, their clocks, and the moment of the fault.
class failover : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  failover() {
    cluster.world.network.jitter_ms = 5;
    cluster.play(final, 1, {});
    cluster.world.run_for(cluster.world.between(0, 200));
  }

  void expect_unharmed(const std::vector<node_id>& ids, millis within_ms) {
    const auto seen = cluster.play(final, 4, ids);
    EXPECT_EQ(seen.not_current_ms, 0);
    EXPECT_LE(seen.slowest_segment_ms, within_ms);
  }
  bool stay_not_current(const std::vector<node_id>& ids, millis span_ms) {
    return cluster.world.run_until([&] { return !cluster.none_current(ids); }, span_ms) > span_ms;
  }
  millis time_to_current(const std::vector<node_id>& ids) {
    return cluster.world.run_until([&] { return cluster.all_current(ids); }, 5000);
  }

  simulated_feed cluster{6, 6, GetParam()};
  match_id final = cluster.create("final");
  std::vector<node_id> site = cluster.site(5);  // the farthest: 68 ms from the origins and back
};
INSTANTIATE_TEST_SUITE_P(seeds, failover, ::testing::Range<std::uint64_t>(1, 13));

TEST_P(failover, a_dead_relay_is_covered_and_so_is_its_return) {
  cluster.kill(site[0]);
  expect_unharmed(cluster.awake(), 300);
  const std::vector<node_id> others = cluster.awake();
  cluster.start(site[0]);
  expect_unharmed(others, 300);
  expect_unharmed(cluster.edges, 60);
}

TEST_P(failover, a_frozen_relay_is_covered_and_so_is_its_waking) {
  cluster.world[site[0]].pause();
  const std::vector<node_id> others = cluster.awake();
  expect_unharmed(others, 300);
  cluster.world[site[0]].resume();
  expect_unharmed(others, 300);
  expect_unharmed(cluster.edges, 60);
}

TEST_P(failover, a_frozen_or_dead_origin_is_covered) {
  cluster.world[2].pause();
  expect_unharmed(cluster.edges, 260);
  cluster.kill(0);
  expect_unharmed(cluster.edges, 260);
}

TEST_P(failover, the_rest_of_a_site_recovers_when_most_of_it_freezes) {
  for (int machine = 0; machine < 4; ++machine) {
    cluster.world[site[machine]].pause();
  }
  EXPECT_LE(cluster.play(final, 4, cluster.awake()).not_current_ms, 800);
  expect_unharmed(cluster.awake(), 60);
}

TEST_P(failover, a_site_without_origins_lives_on_its_neighbours) {
  int reports = 0;
  int broadcasts = 0;
  cluster.origin(0).on_report(cluster::topic::status, [&](node_id, std::string_view) { ++reports; });
  cluster.edge(site[4]).on_broadcast(cluster::topic::status,
                                     [&](node_id, std::string_view) { ++broadcasts; });
  cluster.world.cut(site, cluster.origins);
  expect_unharmed(cluster.edges, 400);

  cluster.edge(site[4]).tell_origins(cluster::topic::status, "up");
  cluster.origin(0).announce(cluster::topic::status, "down");
  cluster.bases_entering.clear();
  expect_unharmed(cluster.edges, 70);
  EXPECT_EQ(cluster.bases_entering[5], 4);
  EXPECT_EQ(reports, 1);
  EXPECT_EQ(broadcasts, 1);
  EXPECT_LT(cluster.world[0].now_ms() - cluster.origin(0).last_heard_ms(site[4]).value_or(0), 1500);
}

TEST_P(failover, heartbeats_that_circulate_between_cut_off_sites_go_stale) {
  std::vector<node_id> both = cluster.site(4);
  both.insert(both.end(), site.begin(), site.end());
  cluster.world.isolate(both);
  cluster.world.run_for(currency_ms);
  EXPECT_TRUE(stay_not_current(both, 5000));
  cluster.publish(final);
  cluster.world.run_for(100);
  cluster.world.heal();
  EXPECT_LE(time_to_current(both), 900);
  EXPECT_EQ(cluster.edge(site[5]).find(final)->next(), 2);
}

TEST_P(failover, heartbeats_that_waited_in_a_socket_do_not_count) {
  std::ranges::for_each(site, [&](node_id id) { cluster.world[id].pause(); });
  cluster.world.run_for(800);
  cluster.world.isolate(site);
  cluster.world.run_for(currency_ms);
  std::ranges::for_each(site, [&](node_id id) { cluster.world[id].resume(); });
  EXPECT_TRUE(stay_not_current(site, 2000));
}

TEST_P(failover, origins_that_cannot_vouch_make_nobody_current) {
  cluster.agreed.vouching = false;
  cluster.world.run_for(currency_ms);
  EXPECT_TRUE(stay_not_current(cluster.edges, 2000));
}

TEST_P(failover, a_stalled_encoder_leaves_everyone_current) {
  EXPECT_GT(cluster.world.run_until([&] { return !cluster.all_current(cluster.edges); }, 7000), 7000);
}

TEST_P(failover, losing_every_origin_raises_no_storm) {
  const auto messages_in = [&](millis span_ms) {
    std::uint64_t count = 0;
    std::ranges::for_each(cluster.edges, [&](node_id id) { cluster.world[id].messages_sent = 0; });
    cluster.world.run_for(span_ms);
    std::ranges::for_each(cluster.edges, [&](node_id id) { count += cluster.world[id].messages_sent; });
    return count;
  };
  const std::uint64_t usual = messages_in(20'000);
  std::ranges::for_each(cluster.origins, [&](node_id id) { cluster.kill(id); });
  EXPECT_LE(messages_in(20'000), usual * 11 / 10);
  std::ranges::for_each(cluster.origins, [&](node_id id) { cluster.start(id); });
  EXPECT_LE(time_to_current(cluster.edges), 550);
}

TEST(starvation, machines_that_all_run_late_do_not_all_turn_to_the_origins) {
  simulated_feed cluster(4, 25);
  auto& world = cluster.world;
  for (const node_id id : cluster.edges) {
    for (millis at_ms = world.now_ms(); at_ms < world.now_ms() + 20'000; at_ms += 2) {
      world.at(at_ms, [&world, id] { world[id].pause(); });
      at_ms += world.between(300, 1500);
      world.at(at_ms, [&world, id] { world[id].resume(); });
    }
  }
  world.run_for(20'000);
  EXPECT_EQ(world[0].contacted.size(), 4 * 2 + 2) << "two relays a site, and the other origins";

  const auto relays_in_one_beat = [&] {
    std::ranges::for_each(cluster.edges, [&](node_id id) { world[id].contacted.clear(); });
    world.run_for(heartbeat_period_ms);
    return std::ranges::count_if(cluster.edges, [&](node_id id) { return world[id].contacted.contains(0); });
  };
  for (millis waited_ms = 0; waited_ms < 3000; waited_ms += heartbeat_period_ms) {
    EXPECT_LE(relays_in_one_beat(), 4 * (2 + 2)) << "two relays a site, and two that covered for them";
  }
  world[0].contacted.clear();
  world.run_for(2000);
  EXPECT_EQ(world[0].contacted.size(), 4 * 2 + 2);
  EXPECT_TRUE(cluster.all_current(cluster.edges));
}

TEST(starvation, relays_that_are_slow_to_start_are_waited_for) {
  simulated_feed cluster(1, 25);
  std::ranges::for_each(cluster.edges, [&](node_id id) { cluster.kill(id); });
  for (const node_id id : cluster.edges) {
    cluster.start(id);
    cluster.world[id].pause();
    cluster.world.at(cluster.world.now_ms() + (id < 15 ? 1500 : 0), [&, id] { cluster.world[id].resume(); });
  }
  cluster.world.run_for(2000);
  EXPECT_EQ(cluster.world[0].contacted.size(), 2 + 2);
  EXPECT_TRUE(cluster.all_current(cluster.edges));
}

TEST_P(failover, a_restarted_edge_has_five_minutes_of_seals_before_it_is_current) {
  std::string newest;
  for (int count = 0; count < 200; ++count) {
    newest = cluster.publish(final);
    cluster.world.run_for(15);
  }
  cluster.world.run_for(500);
  cluster.bases_entering.clear();
  for (const node_id id : {site[3], site[0]}) {
    cluster.kill(id);
    cluster.world.run_for(300);
    cluster.start(id);
    EXPECT_LE(time_to_current({id}), 100);
    EXPECT_EQ(cluster.edge(id).find(final)->next(), 201);
    EXPECT_EQ(cluster.edge(id).find(final)->seals.size(), simulated_feed::retained);
    EXPECT_NE(cluster.edge(id).held(newest), nullptr);
  }
  EXPECT_EQ(cluster.bases_entering[5], 0);
}

TEST_P(failover, whatever_goes_wrong_a_current_edge_has_all_that_is_older_than_the_limit) {
  cluster.world.network = {.loss = 0.1, .duplication = 0.05, .jitter_ms = 60, .reorder = true};
  auto& world = cluster.world;
  std::deque<segment_number> published(8, 1);  // one entry each 100 ms
  for (int step = 0; step < 300; ++step) {
    const auto id = static_cast<node_id>(world.between(3, 38));
    if (world[id].killed()) {
      cluster.start(id);
    } else if (world[id].paused()) {
      world[id].resume();
    } else if (world.chance(0.2)) {
      cluster.kill(id);
    } else if (world.chance(0.2)) {
      world[id].pause();
    } else if (world.chance(0.1)) {
      world.heal();
      world.isolate(cluster.site(static_cast<site_id>(world.between(0, 5))));
    }
    cluster.publish(final, 10);
    published.push_back(cluster.agreed.matches[0].next);
    published.pop_front();
    world.run_for(100);
    for (const node_id awake : cluster.awake()) {
      if (cluster.edge(awake).current()) {
        ASSERT_GE(cluster.edge(awake).find(final)->next(), published.front());
      }
    }
  }
  world.heal();
  world.network = {};
  cluster.play(final, 3, {});
  expect_unharmed(cluster.awake(), 60);
}

}  // namespace
}  // namespace touchline::feed
