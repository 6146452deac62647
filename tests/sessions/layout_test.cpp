#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "sessions/replica/handover_planner.h"
#include "sessions/test_map.h"

namespace touchline::sessions {
namespace {

using cluster::cluster_map;

site_id site_of(const cluster_map& map, node_id node) {
  return map.nodes(static_cast<int>(node)).site();
}

std::size_t sites_of(const cluster_map& map, const cluster::shard_entry& entry) {
  std::set<site_id> sites;
  for (const node_id replica : entry.replicas()) {
    sites.insert(site_of(map, replica));
  }
  return sites.size();
}

void set_site(cluster_map& map, site_id site, cluster::node_state state) {
  for (cluster::node_entry& node : *map.mutable_nodes()) {
    node.set_state(node.site() == site ? state : node.state());
  }
}

/// With successors that are always ready. False if the map stays as it is.
bool take_a_step(handover_planner& plan, cluster_map& map) {
  const bool changed = plan.revise(map, 0);
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    for (const node_id successor : awaited_in(map.shards(shard))) {
      plan.note_ready(shard, map.shards(shard).term(), successor, 0);
    }
  }
  return changed;
}

/// Returns the number of maps published.
int settle(cluster_map& map) {
  handover_planner plan;
  int maps = 0;
  while (take_a_step(plan, map)) {
    ++maps;
  }
  return maps;
}

cluster_map planned(std::uint32_t sites, std::uint32_t machines) {
  cluster_map map = testing::test_map(sites, machines);
  settle(map);
  return map;
}

std::size_t max_peers(const cluster_map& map) {
  std::vector<std::set<node_id>> peers(map.nodes_size());
  for (const cluster::shard_entry& entry : map.shards()) {
    for (const node_id replica : entry.replicas()) {
      peers[entry.home()].insert(replica);
      peers[replica].insert(entry.home());
    }
  }
  return std::ranges::max_element(peers, {}, &std::set<node_id>::size)->size();
}

TEST(Layout, EveryShapeGetsReplicasAsFarApartAsItAllows) {
  struct shape {
    std::uint32_t sites, machines;
    std::size_t replicas, in_sites;
  };
  for (const shape each : {shape{1, 1, 1, 1},
                           {1, 2, 2, 1},
                           {1, 25, 3, 1},
                           {2, 1, 2, 2},
                           {2, 3, 3, 2},
                           {3, 1, 3, 3},
                           {4, 3, 3, 3},
                           {5, 1, 5, 5},
                           {6, 3, 5, 5},
                           {40, 25, 5, 5}}) {
    cluster_map map = planned(each.sites, each.machines);
    EXPECT_GE(map.shards_size(), 4 * map.nodes_size());
    for (const cluster::shard_entry& entry : map.shards()) {
      ASSERT_EQ(members_of(entry).size(), each.replicas) << each.sites << " x " << each.machines;
      ASSERT_EQ(entry.replicas(0), entry.home());
      ASSERT_EQ(sites_of(map, entry), each.in_sites);
    }
    EXPECT_EQ(settle(map), 0);
  }
}

TEST(Layout, ALostSiteFallsEvenlyOnADozenOthers) {
  const cluster_map map = planned(40, 25);
  for (site_id lost = 0; lost < 40; ++lost) {
    std::map<site_id, int> by_site;
    std::set<node_id> machines;
    for (const cluster::shard_entry& entry : map.shards()) {
      if (site_of(map, entry.home()) == lost) {
        ++by_site[site_of(map, entry.replicas(1))];
        EXPECT_TRUE(machines.insert(entry.replicas(1)).second);
      }
    }
    EXPECT_EQ(by_site.size(), 12);
    for (const auto& [site, shards] : by_site) {
      EXPECT_TRUE(shards == 16 || shards == 17);
    }
  }
}

TEST(Layout, PeersDoNotGrowWithTheNetwork) {
  for (const std::uint32_t sites : {10, 20, 40, 80}) {
    EXPECT_LE(max_peers(planned(sites, 25)), 4 * shard_layout::shards_per_machine) << sites;
  }
}

TEST(Layout, ADeadSiteIsReplacedAndLaterGetsItsShardsBack) {
  const cluster_map before = planned(40, 25);
  cluster_map map = before;
  set_site(map, 7, cluster::dead);
  EXPECT_LE(settle(map), 7);
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    const auto in_dead_site = [&](node_id node) { return site_of(map, node) == 7; };
    ASSERT_EQ(sites_of(map, map.shards(shard)), 5);
    ASSERT_TRUE(std::ranges::none_of(map.shards(shard).replicas(), in_dead_site));
    ASSERT_EQ(map.shards(shard).term() > before.shards(shard).term(),
              std::ranges::any_of(before.shards(shard).replicas(), in_dead_site));
  }
  set_site(map, 7, cluster::active);
  EXPECT_GT(settle(map), 10);  // gradually
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    ASSERT_TRUE(std::ranges::equal(map.shards(shard).replicas(), before.shards(shard).replicas()));
  }
}

TEST(Layout, NoMachineKeepsTwiceItsShare) {
  for (const auto& [sites, machines] : {std::pair{4U, 3U}, {6U, 3U}, {8U, 3U}, {10U, 25U}, {40U, 25U}}) {
    const cluster_map map = planned(sites, machines);
    std::vector<int> kept(map.nodes_size());
    for (const cluster::shard_entry& entry : map.shards()) {
      for (const node_id replica : entry.replicas()) {
        ++kept[replica];
      }
    }
    EXPECT_LT(std::ranges::max(kept),
              2 * map.shards_size() * map.shards(0).replicas_size() / map.nodes_size());
  }
}

TEST(Layout, ADeathNeverPutsAMajorityInOneSite) {
  cluster_map map = planned(3, 3);
  set_site(map, 0, cluster::dead);
  EXPECT_EQ(settle(map), 0);
}

TEST(Layout, AnEdgeThatIsAddedWhileOneSiteOfThreeIsLostGetsShardsAsSafeAsTheOthers) {
  cluster_map map = planned(3, 1);
  set_site(map, 2, cluster::dead);
  testing::add_edge(map, 0);
  settle(map);
  EXPECT_EQ(std::ranges::count(map.shards(), 3, &cluster::shard_entry::home),
            shard_layout::shards_per_machine);
  EXPECT_EQ(short_shards(map), 0);
  for (const cluster::shard_entry& entry : map.shards()) {
    EXPECT_EQ(sites_of(map, entry), 3);
  }
}

TEST(Layout, ShardsAreShortUntilAnUndrainedSiteHasItsReplicasBack) {
  for (const std::uint32_t sites : {2, 3, 5}) {
    cluster_map map = planned(sites, 3);
    set_site(map, 0, cluster::draining);
    settle(map);
    EXPECT_EQ(short_shards(map), 0);
    set_site(map, 0, cluster::active);
    EXPECT_EQ(short_shards(map), map.shards_size()) << sites;
    settle(map);
    EXPECT_EQ(short_shards(map), 0);
  }
}

TEST(Layout, WhateverCanBePlannedBecomesWhole) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const std::uint32_t sites = 1 + random() % 7;
    cluster_map map = planned(sites, 1 + random() % 3);
    for (int step = 0; step < 4; ++step) {
      for (cluster::node_entry& node : *map.mutable_nodes()) {
        node.set_state(
            std::array{cluster::draining, cluster::dead, cluster::active, cluster::active}[random() % 4]);
      }
      settle(map);
      ASSERT_TRUE(shard_layout(map).replicas_for(0, 0).empty() || short_shards(map) == 0) << seed;
    }
  }
}

TEST(Layout, NoHandoverThatWasPlannedBeforeAChangeMakesAWholeShardShort) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const std::uint32_t sites = 1 + random() % 7;
    cluster_map map = planned(sites, 1 + random() % 3);
    handover_planner plan;
    for (int step = 0; step < 30; ++step) {
      if (random() % 2 == 0) {
        map.mutable_nodes(static_cast<int>(random() % map.nodes_size()))
            ->set_state(std::array{cluster::draining, cluster::dead, cluster::active}[random() % 3]);
      }
      const cluster_map before = map;
      const shard_layout layout(before);
      take_a_step(plan, map);
      for (int shard = 0; shard < before.shards_size(); ++shard) {
        ASSERT_TRUE(!layout.is_whole(before.shards(shard)) || layout.is_whole(map.shards(shard))) << seed;
      }
    }
  }
}

TEST(Layout, ASiteThatHasNeverStartedStopsNoRepair) {
  cluster_map map = planned(2, 3);
  map.add_sites();
  testing::add_edge(map, 2);
  set_site(map, 2, cluster::dead);
  map.mutable_nodes(6)->set_unstarted(true);
  map.mutable_nodes(0)->set_state(cluster::dead);
  settle(map);
  for (const cluster::shard_entry& entry : map.shards()) {
    EXPECT_FALSE(is_member(entry, 0));
  }
}

TEST(Layout, WithOneSiteOfThreeLostAMachineIsDrainedIntoItsOwnSite) {
  cluster_map map = planned(3, 2);
  set_site(map, 2, cluster::dead);
  EXPECT_EQ(settle(map), 0);
  map.mutable_nodes(0)->set_state(cluster::draining);
  EXPECT_FALSE(shard_layout(map).is_stranded(0));
  settle(map);
  for (const cluster::shard_entry& entry : map.shards()) {
    EXPECT_FALSE(is_member(entry, 0));
    EXPECT_EQ(sites_of(map, entry), 3U);
  }
}

TEST(Layout, TheLastRunningMachineOfOneSiteOfThreeKeepsItsShards) {
  cluster_map map = planned(3, 2);
  map.mutable_nodes(0)->set_state(cluster::dead);
  settle(map);
  map.mutable_nodes(1)->set_state(cluster::draining);
  EXPECT_EQ(settle(map), 0);
  EXPECT_TRUE(shard_layout(map).is_stranded(1));
  EXPECT_TRUE(is_spare(map, 1));
  set_site(map, 2, cluster::dead);
  EXPECT_FALSE(is_spare(map, 1));
}

TEST(Layout, AHandoverToAMachineThatDiesIsAbandoned) {
  cluster_map map = planned(4, 1);
  handover_planner plan;
  set_site(map, 0, cluster::draining);
  ASSERT_TRUE(plan.revise(map, 0));
  set_site(map, 1, cluster::dead);
  ASSERT_TRUE(plan.revise(map, 0));
  for (const cluster::shard_entry& entry : map.shards()) {
    EXPECT_TRUE(entry.successors().empty());
  }
}

TEST(KnownIssue, TheMapDoesNotGrowWhenEdgesKeepJoiningAndLeaving) {
  cluster::cluster_map map = testing::test_map(5, 1);
  sessions::handover_planner planner;
  const auto join_and_leave = [&] {
    testing::add_edge(map, 0);
    planner.revise(map, 0);
    map.mutable_nodes()->rbegin()->set_state(cluster::removed);
    planner.revise(map, 0);
    return map.ByteSizeLong();
  };
  const std::size_t after_one = join_and_leave();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(join_and_leave(), after_one), "");
}

}  // namespace
}  // namespace touchline::sessions
