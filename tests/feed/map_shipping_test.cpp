#include <gtest/gtest.h>

#include <numeric>

#include "cluster/revocations.h"
#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

class map_shipping : public ::testing::Test {
 protected:
  /// The map is as large as that of 1,000 edges.
  map_shipping() {
    for (int shard = 0; shard < 8000; ++shard) {
      cluster::shard_entry& entry = *net.map.add_shards();
      entry.set_term(net.world.random() % 1000);
      for (int replica = 0; replica < 12; ++replica) {
        entry.add_replicas(net.edges[net.world.random() % net.edges.size()]);
      }
    }
    publish();
    net.world.filter = [this](node_id /*from*/, node_id to, rpc::channel /*on*/, std::string_view bytes) {
      wire::packet packet;
      news_bytes[to] += packet.ParseFromString(std::string(bytes)) && packet.has_news() ? bytes.size() : 0;
      return true;
    };
  }
  void publish() {
    net.publish_map();
    net.world.run_for(1000);
  }
  /// In two maps, the second of which moves them to a page.
  void revoke_a_page(member_id first) {
    std::vector<member_id> members(cluster::max_page_entries);
    std::iota(members.begin(), members.end(), first);
    cluster::set_revoked(net.map, net.view(0).pages(), members, true, net.map.epoch());
    publish();
    cluster::move_to_page(net.map, net.view(0).map());
    publish();
  }
  void expect_the_map_everywhere() {
    for (const node_id id : net.edges) {
      EXPECT_TRUE(net.view(id).map().SerializeAsString() == net.map.SerializeAsString()) << id;
    }
  }

  simulated_feed net{3, 3};
  std::map<node_id, std::size_t> news_bytes;
};

TEST_F(map_shipping, a_drain_or_a_revocation_costs_each_edge_a_few_bytes) {
  net.map.mutable_nodes(5)->set_command_epoch(9);
  net.map.mutable_shards(4000)->add_successors(6);
  publish();
  const member_id member = 7;
  cluster::set_revoked(net.map, net.view(0).pages(), {&member, 1}, true, net.map.epoch());
  publish();
  expect_the_map_everywhere();
  ASSERT_GT(net.map.ByteSizeLong(), 150'000);
  for (const node_id id : net.edges) {
    EXPECT_LT(news_bytes[id], 400) << id;
  }
}

TEST_F(map_shipping, an_edge_that_has_other_bytes_or_missed_a_change_gets_the_whole_map) {
  cluster::cluster_map readdressed = net.map;
  readdressed.mutable_shards(10)->set_term(5000);
  readdressed.set_epoch(net.map.epoch() + 1);
  net.view(net.site(0)[0]).adopt(readdressed);
  net.world.isolate(net.site(1));
  publish();
  net.world.heal();
  publish();
  publish();
  expect_the_map_everywhere();
}

TEST_F(map_shipping, an_emptied_site_is_current_only_once_it_has_every_page) {
  for (const member_id first : {1, 10'001, 20'001}) {
    revoke_a_page(first);
  }
  expect_the_map_everywhere();
  for (const node_id id : net.site(2)) {
    net.kill(id);
    net.start(id);
  }
  for (int step = 0; step < 3000; ++step) {
    net.world.run_for(1);
    for (const node_id id : net.site(2)) {
      ASSERT_TRUE(!net.edge(id).current() ||
                  (is_revoked(net.view(id), 1) && is_revoked(net.view(id), 30'000)));
    }
  }
  EXPECT_TRUE(net.all_current(net.edges));
}

TEST_F(map_shipping, an_origin_fetches_the_pages_that_an_edge_offers) {
  cluster::cluster_map of_another_store;
  of_another_store.add_revocations()->set_member(7);
  const std::string page = cluster::next_page_of(of_another_store);
  net.view(net.edges.back()).add_page(share(page));
  net.view(1).note_offer({net.edges.back(), {cluster::id_of_page(page)}});
  net.world.run_for(1500);
  EXPECT_TRUE(is_revoked(net.view(1), 7));
}

}  // namespace
}  // namespace touchline::feed
