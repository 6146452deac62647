#include "origin/controller/earlier_removals.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/link_policy.h"
#include "cluster/map_check.h"

namespace touchline::origin {
namespace {

/// Edges 1 to 3 keep one shard. The map is a backup's, and has the list from after edge 3 was removed.
class earlier_removals : public ::testing::Test {
 protected:
  static cluster::cluster_map backed_up() {
    cluster::cluster_map map;
    map.set_epoch(1);
    map.add_sites()->set_name("site");
    map.add_nodes()->set_role(cluster::origin);
    cluster::shard_entry& shard = *map.add_shards();
    for (const node_id id : {1, 2, 3}) {
      map.add_nodes()->set_name("n" + std::to_string(id));
      shard.add_replicas(id);
    }
    return map;
  }

  earlier_removals() {
    step([](cluster::cluster_map& next) { next.mutable_nodes(3)->set_state(cluster::removed); });
    step([](cluster::cluster_map& next) { *next.mutable_nodes() = backed_up().nodes(); });
  }

  void step(const std::function<void(cluster::cluster_map&)>& edit = [](cluster::cluster_map&) {}) {
    cluster::cluster_map next = view.map();
    edit(next);
    update_liveness(next, [](node_id) { return 0; }, 0);
    next.set_epoch(next.epoch() + 1);
    keep_removals(next, view, is_intact, 0);
    view.adopt(next);
  }
  void undrain(map_scope scope, const std::string& name) {
    step([&](cluster::cluster_map& next) {
      EXPECT_FALSE(apply_command(next, map_command::undrain, scope, name, next.epoch(), is_intact));
    });
    step();
  }

  /// The settings, with edge 2 on the host of that number.
  static cluster::cluster_map roster_at(int host) {
    cluster::cluster_map roster = backed_up();
    roster.mutable_nodes(2)->set_peer_address("host" + std::to_string(host) + ":1");
    return roster;
  }
  void move_and_remove(int moves) {
    step([&](cluster::cluster_map& next) {
      *next.mutable_nodes() = roster_at(0).nodes();
      for (int host = 1; host <= moves; ++host) {
        cluster::set_addresses(next, roster_at(host));
      }
      next.mutable_nodes(2)->set_state(cluster::removed);
    });
  }
  [[nodiscard]] bool is_admitted_in_a_new_store(int host) const {
    cluster::cluster_map next = roster_at(host);
    *next.mutable_revocations() = view.map().revocations();
    keep_removals(next, cluster::map_view(0, next), is_intact, 0);
    return cluster::is_admitted(cluster::map_view(0, next), 2);
  }

  cluster::map_view view{0, backed_up()};
  bool others_have_copies = false;
  intact_test is_intact = [this](shard_id, node_id) { return others_have_copies; };
};

TEST_F(earlier_removals, shut_the_edge_out_at_once_and_remove_it_when_it_has_no_last_copy) {
  step();
  EXPECT_FALSE(cluster::is_admitted(view, 3));
  EXPECT_EQ(view.node(3).state(), cluster::dead);
  others_have_copies = true;
  step();
  EXPECT_EQ(view.node(3).state(), cluster::removed);
  EXPECT_EQ(view.node(2).state(), cluster::active);
}

TEST_F(earlier_removals, are_lifted_only_by_an_undrain_that_names_the_edge) {
  undrain(map_scope::site, "site");
  EXPECT_FALSE(cluster::is_admitted(view, 3));
  undrain(map_scope::machine, "n3");
  EXPECT_TRUE(cluster::is_admitted(view, 3));
  EXPECT_EQ(view.node(3).state(), cluster::active);
}

TEST_F(earlier_removals, cover_the_hosts_that_the_edge_had_before) {
  move_and_remove(2);
  EXPECT_FALSE(is_admitted_in_a_new_store(0));
  EXPECT_FALSE(is_admitted_in_a_new_store(1));
  EXPECT_FALSE(is_admitted_in_a_new_store(2));
  EXPECT_TRUE(is_admitted_in_a_new_store(3));
}

TEST_F(earlier_removals, known_issue_they_miss_a_host_that_the_edge_left_over_eight_moves_before) {
  move_and_remove(9);
  EXPECT_FALSE(is_admitted_in_a_new_store(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_admitted_in_a_new_store(0)), "");
}

TEST_F(earlier_removals, do_not_cover_a_new_host) {
  step([](cluster::cluster_map& next) { next.mutable_nodes(3)->set_peer_address("new:1"); });
  step();
  EXPECT_EQ(view.node(3).state(), cluster::active);
}

}  // namespace
}  // namespace touchline::origin
