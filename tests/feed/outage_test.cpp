// Telling "this node is cut off" from "no site has the feed".
#include <gtest/gtest.h>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

TEST(feed_map, origins_that_have_lost_the_newest_get_it_back_from_the_edges) {
  simulated_feed cluster(3, 2);
  cluster.publish_map();
  cluster.world.run_for(1000);
  cluster.map.set_epoch(1);
  for (const node_id origin : cluster.origins) {
    cluster.kill(origin);
    cluster.start(origin);
  }
  cluster.world.run_for(900);
  EXPECT_EQ(cluster.view(0).map().epoch(), 2);
}

struct network_shape {
  site_id sites = 0;
  node_id machines = 0;
};

class outage : public ::testing::TestWithParam<std::tuple<network_shape, std::uint64_t>> {
 protected:
  outage() {
    cluster.world.network.jitter_ms = 5;
    cluster.play(final, 1, {});
    cluster.world.run_for(cluster.world.between(0, 200));
  }

  std::size_t count_cut_off(const std::vector<node_id>& ids) {
    return std::ranges::count_if(ids, [&](node_id id) { return cluster.edge(id).cut_off(); });
  }
  bool never_cut_off(const std::vector<node_id>& ids, millis span_ms) {
    return cluster.world.run_until([&] { return count_cut_off(ids) > 0; }, span_ms) > span_ms;
  }
  millis time_to_cut_off(const std::vector<node_id>& ids) {
    return cluster.world.run_until([&] { return count_cut_off(ids) == ids.size(); }, 5000);
  }
  /// As many neighbouring sites as may fail together, or in a network of one site a machine.
  [[nodiscard]] std::vector<node_id> tolerated_failures() const {
    if (shape.sites == 1) {
      return {cluster.edges.front()};
    }
    return {cluster.edges.begin(), cluster.edges.begin() + (shape.sites >= 5 ? 2 : 1) * shape.machines};
  }

  network_shape shape = std::get<0>(GetParam());
  simulated_feed cluster{shape.sites, shape.machines, std::get<1>(GetParam())};
  match_id final = cluster.create("final");
};
INSTANTIATE_TEST_SUITE_P(networks, outage,
                         ::testing::Combine(::testing::Values(network_shape{1, 3}, network_shape{3, 1},
                                                              network_shape{5, 1}, network_shape{6, 4}),
                                            ::testing::Range<std::uint64_t>(1, 5)));

TEST_P(outage, origins_whose_disks_stall_again_and_again_cut_nobody_off) {
  for (int stall = 0; stall < 8; ++stall) {
    cluster.agreed.vouching = false;
    EXPECT_TRUE(never_cut_off(cluster.edges, cluster.world.between(800, 3000)));
    EXPECT_TRUE(cluster.none_current(cluster.edges));
    cluster.publish(final);
    cluster.agreed.vouching = true;
    EXPECT_TRUE(never_cut_off(cluster.edges, cluster.world.between(50, 900)));
  }
}

TEST_P(outage, losing_every_origin_and_some_edges_cuts_nobody_off) {
  std::ranges::for_each(cluster.origins, [&](node_id id) { cluster.kill(id); });
  EXPECT_TRUE(never_cut_off(cluster.edges, 3000));
  std::ranges::for_each(tolerated_failures(), [&](node_id id) { cluster.kill(id); });
  EXPECT_TRUE(never_cut_off(cluster.awake(), 3000));
}

TEST_P(outage, nodes_that_hear_only_each_other_and_an_origin_without_etcd_are_cut_off) {
  const std::vector<node_id> victims = tolerated_failures();
  std::vector<node_id> side = victims;
  side.push_back(cluster.origins[0]);
  cluster.agreed.vouching = false;
  cluster.world.isolate(side);
  EXPECT_LE(time_to_cut_off(victims), currency_ms + 50);
  EXPECT_GT(cluster.world.run_until([&] { return count_cut_off(victims) < victims.size(); }, 3000), 3000);
}

TEST_P(outage, watchers_hear_of_each_change_and_not_of_a_short_freeze) {
  const node_id edge = cluster.edges.back();
  std::vector<std::pair<bool, bool>> told;
  cluster.edge(edge).watch_feed(
      [&] { told.emplace_back(cluster.edge(edge).current(), cluster.edge(edge).cut_off()); });
  cluster.world[edge].pause();
  cluster.world.run_for(1000);
  cluster.world[edge].resume();
  cluster.world.run_for(1000);
  cluster.agreed.vouching = false;
  cluster.world.run_for(2000);
  cluster.world.isolate({edge});
  cluster.world.run_for(3000);
  EXPECT_EQ(told, (decltype(told){{false, false}, {false, true}}));
  cluster.agreed.vouching = true;
  cluster.world.heal();
  cluster.world.run_for(2000);
  EXPECT_EQ(told.back(), std::pair(true, false));
}

TEST(outage_survey, a_site_that_hears_others_but_cannot_get_their_feed_is_cut_off) {
  simulated_feed cluster(5, 3);
  const std::vector<node_id> site = cluster.site(2);
  cluster.world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view bytes) {
    wire::packet packet;
    const bool entering = std::ranges::count(site, to) > std::ranges::count(site, from);
    return !(entering && packet.ParseFromString(std::string(bytes)) && packet.has_down());
  };
  EXPECT_LE(cluster.world.run_until([&] { return cluster.edge(site[2]).cut_off(); }, 5000), 1700);
}

TEST(outage_survey, reports_reach_an_origin_that_cannot_vouch) {
  simulated_feed cluster(3, 3);
  int reports = 0;
  cluster.origin(0).on_report(cluster::topic::status, [&](node_id, std::string_view) { ++reports; });
  cluster.agreed.vouching = false;
  cluster.world.run_for(3000);
  cluster.edge(cluster.edges.back()).tell_origins(cluster::topic::status, "up");
  cluster.world.run_for(1000);
  EXPECT_EQ(reports, 1);
}

}  // namespace
}  // namespace touchline::feed
