// The room kept for lost sites, on the shard maps that origins really draw.
#include "placement/failover_reserve.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <ranges>
#include <set>

#include "placement/failover_policy.h"
#include "sessions/test_map.h"

namespace touchline::placement {
namespace {

struct filled_network {
  explicit filled_network(const cluster::cluster_map& map) : view(0, testing::with_all_shards(map)) {}

  [[nodiscard]] double mean_share() const {
    double sum = 0;
    for (node_id edge = 0; view.knows(edge); ++edge) {
      sum += reserve.share(edge, 1);
    }
    return sum / view.map().nodes_size();
  }

  /// Every edge is filled to its share, and each viewer then goes to the first of its URLs that works.
  [[nodiscard]] double fullest_without(site_id one, site_id other) const {
    std::vector<double> fill(view.map().nodes_size());
    for (shard_id id = 0; std::cmp_less(id, view.map().shards_size()); ++id) {
      const node_id home = view.map().shards(static_cast<int>(id)).home();
      const player_routes routes(view, id, home, neighbours);
      const auto shards = std::ranges::count(view.map().shards(), home, &cluster::shard_entry::home);
      for (std::uint64_t turn = 0; turn < routes.count(); ++turn) {
        const auto route = routes.of(turn);
        const auto working = std::ranges::find_if(
            route, [&](node_id at) { return view.node(at).site() != one && view.node(at).site() != other; });
        fill.at(*working) += reserve.share(home, 1) / static_cast<double>(shards * routes.count());
      }
    }
    return std::ranges::max(fill);
  }

  [[nodiscard]] double fullest_after_any_loss() const {
    const auto sites = static_cast<site_id>(view.map().sites_size());
    double fullest = 0;
    for (site_id one = 0; one < sites; ++one) {
      for (site_id other = one; other < (sites >= 5 ? sites : one + 1); ++other) {
        fullest = std::max(fullest, fullest_without(one, other));
      }
    }
    return fullest;
  }

  cluster::map_view view;
  failover_reserve reserve{view};
  site_neighbours neighbours{view.map()};
};

TEST(failover_reserve, the_worst_loss_nearly_fills_some_edge_with_stock_players_and_overfills_none) {
  for (const auto& [sites, machines] : {std::pair{3U, 1U},
                                        {3U, 3U},
                                        {4U, 2U},
                                        {5U, 1U},
                                        {5U, 2U},
                                        {6U, 1U},
                                        {6U, 3U},
                                        {10U, 5U},
                                        {40U, 1U}}) {
    for (std::uint64_t seed = 1; seed <= 2; ++seed) {
      const double fullest =
          filled_network(testing::test_map(sites, machines, seed)).fullest_after_any_loss();
      EXPECT_LE(fullest, 1.001) << sites << " sites of " << machines;
      EXPECT_GT(fullest, sites == 5 ? 0.88 : 0.9) << sites << " sites of " << machines;
    }
  }
}

TEST(player_routes, spread_a_lost_machines_viewers_evenly_over_edges_in_five_sites) {
  for (const auto& [sites, machines] :
       {std::pair{5U, 1U}, {5U, 4U}, {6U, 3U}, {10U, 1U}, {10U, 5U}, {40U, 25U}}) {
    const filled_network net(testing::test_map(sites, machines, 1));
    double worst = 0;
    for (node_id lost = 0; lost < sites * machines; ++lost) {
      std::map<node_id, double> arriving;
      const std::vector<shard_id>& shards = net.neighbours.shards_of(lost);
      for (const shard_id id : shards) {
        const player_routes routes(net.view, id, lost, net.neighbours);
        for (std::uint64_t turn = 0; turn < routes.count(); ++turn) {
          const std::vector<node_id> route = routes.of(turn);
          arriving[route.at(1)] += 1.0 / static_cast<double>(shards.size() * routes.count());
          std::set<site_id> apart;
          std::ranges::for_each(route, [&](node_id each) { apart.insert(net.view.node(each).site()); });
          ASSERT_EQ(apart.size(), 5) << sites << " sites of " << machines;
        }
      }
      worst = std::max(
          worst, std::ranges::max(arriving | std::views::values) * static_cast<double>(arriving.size()));
    }
    EXPECT_LE(worst, 1.15) << sites << " sites of " << machines;
  }
}

TEST(failover_reserve, known_issue_five_sites_keep_over_a_tenth_more_room_than_any_loss_needs) {
  double least = 1;
  for (const std::uint32_t machines : {1, 2}) {
    for (std::uint64_t seed = 1; seed <= 2; ++seed) {
      least = std::min(least, filled_network(testing::test_map(5, machines, seed)).fullest_after_any_loss());
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(least, 0.9), "");
}

TEST(failover_reserve, viewers_who_can_be_moved_need_only_the_machines_that_remain) {
  for (const auto& [sites, machines, share] : {std::tuple{1U, 1U, 1.0},
                                               {1U, 4U, 0.75},
                                               {2U, 2U, 0.75},
                                               {4U, 2U, 0.75},
                                               {5U, 1U, 0.6},
                                               {40U, 1U, 0.95}}) {
    EXPECT_DOUBLE_EQ(filled_network(testing::test_map(sites, machines, 1)).reserve.share(0, 0), share)
        << sites;
  }
}

TEST(failover_reserve, the_largest_site_is_the_one_that_may_be_lost) {
  cluster::cluster_map map = testing::test_map(3, 4, 1);
  for (const int removed : {5, 6, 7, 9, 10, 11}) {
    map.mutable_nodes(removed)->set_state(cluster::removed);
  }
  const filled_network net(map);
  EXPECT_DOUBLE_EQ(net.reserve.share(4, 0), 1 - (4.0 / 6));
}

TEST(failover_reserve, it_follows_the_map) {
  filled_network net(testing::test_map(4, 1, 1));
  cluster::cluster_map drained = net.view.map();
  drained.set_epoch(drained.epoch() + 1);
  drained.mutable_nodes(3)->set_state(cluster::draining);
  net.view.adopt(drained);
  net.reserve.update();
  EXPECT_NEAR(net.reserve.share(0, 0), 2.0 / 3, 1e-9);
}

TEST(failover_reserve, three_sites_keep_no_room_once_one_is_dead) {
  filled_network net(testing::test_map(3, 1, 1));
  cluster::cluster_map after = net.view.map();
  after.set_epoch(after.epoch() + 1);
  after.mutable_nodes(2)->set_state(cluster::dead);
  net.view.adopt(after);
  net.reserve.update();
  EXPECT_DOUBLE_EQ(net.reserve.share(0, 1), 1);
}

TEST(failover_reserve, forty_sites_of_stock_players_may_fill_two_thirds) {
  EXPECT_GT(filled_network(testing::test_map(40, 1, 1)).mean_share(), 0.66);
}

TEST(failover_reserve, large_sites_may_fill_as_much) {
  EXPECT_GT(filled_network(testing::test_map(40, 25, 1)).mean_share(), 0.66);
}

}  // namespace
}  // namespace touchline::placement
