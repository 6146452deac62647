#include <gtest/gtest.h>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

using shape = std::pair<site_id, node_id>;
class shipping_by_shape : public ::testing::TestWithParam<shape> {};
INSTANTIATE_TEST_SUITE_P(shapes, shipping_by_shape,
                         ::testing::Values(shape{1, 1}, shape{1, 25}, shape{2, 1}, shape{6, 3},
                                           shape{40, 25}));

TEST_P(shipping_by_shape, each_site_and_each_machine_gets_each_base_once) {
  const auto [sites, machines] = GetParam();
  simulated_feed cluster(sites, machines);
  const match_id final = cluster.create("final");
  cluster.world.run_for(100);
  const auto seen = cluster.play(final, 3, cluster.edges);

  EXPECT_EQ(seen.not_current_ms, 0);
  EXPECT_LE(seen.slowest_segment_ms, 55);
  for (site_id site = 0; site < sites; ++site) {
    EXPECT_EQ(cluster.bases_entering[site], 3);
  }
  EXPECT_EQ(cluster.bases_within_sites, 3 * sites * (machines - 1));
  for (const node_id id : cluster.edges) {
    EXPECT_LE(cluster.world[id].contacted.size(), machines + 12);
  }
}

TEST(shipping, a_base_that_is_slow_to_arrive_is_not_sent_again) {
  simulated_feed cluster(3, 1);
  cluster.world.network.link_mbit_s = 5;
  const match_id final = cluster.create("final");
  cluster.world.run_for(100);
  for (int number = 0; number < 10; ++number) {
    const std::string hash = cluster.publish(final, 500'000);
    cluster.world.run_for(900);
    EXPECT_TRUE(cluster.all_hold(cluster.edges, hash));
    cluster.world.run_for(1100);
  }
  for (site_id site = 0; site < 3; ++site) {
    EXPECT_EQ(cluster.bases_entering[site], 10);
  }
}

TEST(shipping, a_blob_that_every_edge_fetches_ahead_crosses_to_each_site_once) {
  for (const millis gap_ms : {0, 100}) {
    simulated_feed cluster(3, 4);
    const shared_bytes page = share(std::string(1 << 20, 'a'));
    const std::string hash = util::sha256(*page);
    cluster.agreed.blobs[hash] = page;
    cluster.world.run_for(1000);
    for (const node_id id : std::vector(cluster.edges.rbegin(), cluster.edges.rend())) {
      cluster.edge(id).fetch_ahead(hash, [](const shared_bytes&) {});
      cluster.world.run_for(gap_ms);
    }
    cluster.world.run_for(1000);
    EXPECT_TRUE(cluster.all_hold(cluster.edges, hash));
    for (site_id site = 0; site < 3; ++site) {
      EXPECT_EQ(cluster.bases_entering[site], 1);
    }
  }
}

TEST(shipping, a_corrupt_base_is_neither_kept_nor_passed_on_and_a_good_one_is_fetched) {
  for (const bool at_relay : {false, true}) {
    simulated_feed cluster(1, 8);
    const match_id final = cluster.create("final");
    cluster.world.run_for(100);
    const auto damage = cluster.corrupt_copies_of("vvvv", at_relay ? cluster.edges : cluster.origins);
    const std::string hash = cluster.publish(final, 300'000);
    cluster.world.run_for(60);
    for (const node_id id : cluster.edges) {  // as their viewers would
      cluster.edge(id).fetch(hash, [](const shared_bytes&) {});
    }
    cluster.world.run_for(100);
    EXPECT_GT(damage->made, 0);
    EXPECT_EQ(damage->passed_on, 0);
    for (const node_id id : cluster.edges) {
      const shared_bytes held = cluster.edge(id).held(hash);
      EXPECT_TRUE(held && *held == *cluster.agreed.blobs.at(hash)) << id;
    }
  }
}

TEST(shipping, a_corrupt_init_is_replaced) {
  simulated_feed cluster(1, 3);
  const match_id final = cluster.create("final");
  cluster.world.run_for(100);
  const auto damage = cluster.corrupt_copies_of("moov", cluster.origins);
  cluster.set_init(final, "moov");
  cluster.world.run_for(300);
  EXPECT_GT(damage->made, 0);
  for (const node_id id : cluster.edges) {
    shared_bytes init;
    cluster.edge(id).fetch(util::sha256("moov"), [&](shared_bytes bytes) { init = std::move(bytes); });
    cluster.world.run_for(50);
    ASSERT_TRUE(init && *init == "moov") << id;
  }
}

TEST(shipping, a_site_agrees_on_when_a_base_arrived) {
  simulated_feed cluster(2, 5);
  const match_id final = cluster.create("final");
  cluster.world.run_for(100);
  const millis published_ms = cluster.time(0).now_ms().value();
  cluster.play(final, 1, cluster.edges);
  const millis arrived_ms = cluster.edge(cluster.site(1)[0]).find(final)->find(0)->arrived_ms;
  EXPECT_NEAR(arrived_ms - published_ms, 28, 6);
  for (const node_id id : cluster.site(1)) {
    EXPECT_EQ(cluster.edge(id).find(final)->find(0)->arrived_ms, arrived_ms);
  }
}

TEST(shipping, a_new_match_its_init_and_its_end_are_pushed) {
  simulated_feed cluster(6, 3);
  const match_id semi = cluster.create("semi");
  cluster.set_init(semi, "first init");
  cluster.world.run_for(50);
  for (const node_id id : cluster.edges) {
    ASSERT_NE(cluster.edge(id).find("semi"), nullptr);
    EXPECT_EQ(*cluster.edge(id).find("semi")->newest_init, "first init");
  }
  cluster.set_init(semi, "second init");
  cluster.publish(semi);
  cluster.end(semi);
  cluster.world.run_for(50);
  for (const node_id id : cluster.edges) {
    const match& copy = *cluster.edge(id).find(semi);
    EXPECT_EQ(*copy.newest_init, "second init");
    EXPECT_EQ(copy.next(), 1);
    EXPECT_EQ(copy.info.segment_count(), 1);
  }
}

TEST(shipping, ended_matches_cost_nothing_a_heartbeat_and_are_forgotten) {
  simulated_feed cluster(1, 3);
  const auto bytes_in_ten_seconds = [&] {
    const std::uint64_t before = cluster.world[0].bytes_sent;
    cluster.world.run_for(10'000);
    return cluster.world[0].bytes_sent - before;
  };
  const std::uint64_t with_none = bytes_in_ten_seconds();
  std::string hash;
  for (int count = 0; count < 200; ++count) {
    const match_id match = cluster.create("m" + std::to_string(count));
    hash = cluster.publish(match);
    cluster.world.run_for(20);
    cluster.end(match);
  }
  cluster.world.run_for(1000);
  EXPECT_LT(bytes_in_ten_seconds(), with_none * 5 / 4);
  EXPECT_EQ(cluster.edge(cluster.edges[2]).find("m199")->next(), 1);

  cluster.world.run_for(retention_ms);
  EXPECT_EQ(cluster.edge(cluster.edges[2]).held(hash), nullptr);
  EXPECT_NE(cluster.edge(cluster.edges[2]).find("m199")->find(0), nullptr) << "it is not behind the newest";
  cluster.world.run_for(ended_retention_ms - retention_ms);
  EXPECT_TRUE(cluster.edge(cluster.edges[2]).find("m199")->seals.empty());
  EXPECT_TRUE(cluster.all_current(cluster.edges));
}

TEST(shipping, a_fast_wall_clock_does_not_retire_an_ended_match) {
  simulated_feed cluster(1, 3);
  cluster.world[cluster.edges[2]].wall_offset_ms += millis{2} * 3600 * 1000;
  const match_id final = cluster.create("final");
  cluster.world.run_for(100);
  cluster.publish(final);
  cluster.end(final);
  cluster.world.run_for(retention_ms - 1000);
  EXPECT_EQ(cluster.edge(cluster.edges[2]).find(final)->next(), 1);
}

TEST(shipping, large_segments_take_a_tree_and_old_ones_are_fetched) {
  constexpr std::size_t size = 300'000;
  simulated_feed cluster(1, 25);
  const node_id last = cluster.edges.back();
  cluster.cache_bytes = 2 * size;
  cluster.kill(last);
  cluster.start(last);
  const match_id final = cluster.create("final");
  cluster.world.run_for(1000);

  const std::string oldest = cluster.publish(final, size);
  cluster.world.run_for(100);
  EXPECT_TRUE(cluster.all_hold(cluster.edges, oldest));
  EXPECT_LT(cluster.world[cluster.edges[0]].bytes_sent, 4 * size);
  for (int count = 0; count < 5; ++count) {
    cluster.publish(final, size);
    cluster.world.run_for(100);
  }
  EXPECT_EQ(cluster.edge(last).held(oldest), nullptr);

  shared_bytes fetched;
  cluster.edge(last).fetch(oldest, [&](shared_bytes bytes) { fetched = std::move(bytes); });
  cluster.world.run_for(10);
  ASSERT_NE(fetched, nullptr);
  EXPECT_EQ(util::sha256(*fetched), oldest);
  EXPECT_EQ(cluster.bases_entering[0], 6);
}

TEST(shipping, a_large_base_that_takes_long_to_come_is_sent_once_and_moves_no_viewer) {
  simulated_feed cluster(2, 3);
  auto& world = cluster.world;
  const match_id final = cluster.create("final");
  world.run_for(100);
  bool held_up = false;
  world.filter = [&, observe = world.filter](node_id from, node_id to, rpc::channel on,
                                             std::string_view bytes) {
    if (on != rpc::channel::feed_bulk || held_up) {
      return observe(from, to, on, bytes);
    }
    world.at(world.now_ms() + 650, [&, from, to, on, copy = share(std::string(bytes))] {
      held_up = true;
      world[from].send(to, on, *copy);
      held_up = false;
    });
    return false;
  };
  const std::string hash = cluster.publish(final, std::size_t{8} << 20);
  EXPECT_GT(world.run_until([&] { return !cluster.all_current(cluster.edges); }, 3000), 3000);
  EXPECT_TRUE(cluster.all_hold(cluster.edges, hash));
  EXPECT_EQ(cluster.bases_entering[1], 1);
  EXPECT_EQ(cluster.bases_within_sites, 2 * 2);
}

TEST(shipping, a_base_that_nobody_has_gives_null_within_a_second) {
  simulated_feed cluster(2, 3);
  int nulls = 0;
  cluster.edge(cluster.edges[2]).fetch("unknown", [&](const shared_bytes& bytes) { nulls += bytes ? 0 : 1; });
  cluster.world.run_for(1000);
  EXPECT_EQ(nulls, 1);
}

TEST(shipping, a_new_map_reaches_every_edge) {
  simulated_feed cluster(6, 3);
  cluster.map.add_shards()->add_replicas(3);
  cluster.publish_map();
  cluster.world.run_for(50);
  for (const node_id id : cluster.edges) {
    EXPECT_EQ(cluster.view(id).map().shards_size(), 1);
  }
}

TEST(gossip, notes_reach_the_site_and_the_origins_once_and_broadcasts_come_back) {
  simulated_feed cluster(6, 5);
  std::map<std::string, int> heard;
  const auto count = [&](node_id /*from*/, std::string_view bytes) { ++heard[std::string(bytes)]; };
  for (const node_id id : cluster.edges) {
    cluster.edge(id).on_site_message(cluster::topic::status, count);
    cluster.edge(id).on_broadcast(cluster::topic::status, count);
  }
  for (const node_id id : cluster.origins) {
    cluster.origin(id).on_report(cluster::topic::status, count);
  }
  for (const node_id id : cluster.edges) {
    cluster.edge(id).tell_site(cluster::topic::status, "note" + std::to_string(id));
    cluster.edge(id).tell_origins(cluster::topic::status, "report" + std::to_string(id));
  }
  cluster.origin(1).announce(cluster::topic::status, "broadcast");
  cluster.world.run_for(500);
  for (const node_id id : cluster.edges) {
    EXPECT_EQ(heard["note" + std::to_string(id)], 4);
    EXPECT_EQ(heard["report" + std::to_string(id)], 3);
  }
  EXPECT_EQ(heard["broadcast"], 30);
}

TEST(gossip, a_site_hears_one_origin_on_placement_and_another_when_that_one_stops) {
  simulated_feed cluster(2, 5);
  std::map<node_id, int> heard;
  cluster.edge(cluster.edges[4]).on_broadcast(cluster::topic::placement, [&](node_id from, std::string_view) {
    ++heard[from];
  });
  const auto announce_five_times = [&](std::optional<node_id> silent) {
    for (int round = 0; round < 5; ++round) {
      for (const node_id id : cluster.origins) {
        if (id != silent) {
          cluster.origin(id).announce(cluster::topic::placement, "loads");
        }
      }
      cluster.world.run_for(400);
    }
  };
  announce_five_times(std::nullopt);
  ASSERT_EQ(heard.size(), 1);
  const auto [speaker, count] = *std::exchange(heard, {}).begin();
  EXPECT_EQ(count, 5);
  announce_five_times(speaker);
  ASSERT_EQ(heard.size(), 1);
  EXPECT_EQ(heard.begin()->second, 4);
}

TEST(gossip, silence_is_noticed_in_the_site_and_at_the_origins) {
  simulated_feed cluster(2, 5);
  const std::vector<node_id> site = cluster.site(0);
  EXPECT_TRUE(cluster.edge(site[3]).alive(site[4]));
  cluster.world[site[4]].pause();
  cluster.world.cut({0}, cluster.edges);
  cluster.world.run_for(5000);
  EXPECT_FALSE(cluster.edge(site[3]).alive(site[4]));
  EXPECT_TRUE(cluster.edge(site[3]).alive(site[2]));
  const auto silence_ms = [&](node_id id) {
    return cluster.world[0].now_ms() - cluster.origin(0).last_heard_ms(id).value_or(0);
  };
  EXPECT_GT(silence_ms(site[4]), 4500);
  EXPECT_LT(silence_ms(site[3]), 1600) << "the other origins still hear it";
}

}  // namespace
}  // namespace touchline::feed
