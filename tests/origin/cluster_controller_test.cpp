#include "origin/controller/cluster_controller.h"

#include <gtest/gtest.h>

#include <numeric>

#include "cluster/map_json.h"
#include "cluster/revocations.h"
#include "cluster/stored_map.h"
#include "origin/etcd/store_locator.h"
#include "support/fake_etcd.h"
#include "support/fake_world.h"

namespace touchline::origin {
namespace {

bool always_intact(shard_id /*shard*/, node_id /*machine*/) {
  return true;
}

using cluster::cluster_map;

/// Nodes 0 to 2 are origins. Each site has two edges.
cluster_map roster_with(int sites) {
  cluster_map roster;
  for (int id = 0; id < 3 + 2 * sites; ++id) {
    cluster::node_entry& node = *roster.add_nodes();
    node.set_name("n" + std::to_string(id));
    node.set_role(id < 3 ? cluster::origin : cluster::edge);
    node.set_site(id < 3 ? 0 : (id - 3) / 2);
  }
  for (int site = 0; site < sites; ++site) {
    roster.add_sites()->set_name("s" + std::to_string(site));
  }
  return roster;
}

class keeping_the_map : public ::testing::Test {
 protected:
  struct running {
    std::unique_ptr<cluster::map_view> view;
    std::unique_ptr<testing::fake_etcd> store;
    std::unique_ptr<cluster_controller> controller;
  };

  keeping_the_map() {
    for (node_id id = 0; id < origins.size(); ++id) {
      start(id, roster_with(2));
    }
    world.run_for(1000);
  }

  void start(node_id id, cluster_map roster) {
    running& origin = origins.at(id);
    origin.controller.reset();
    origin.view = std::make_unique<cluster::map_view>(id, std::move(roster));
    origin.store = std::make_unique<testing::fake_etcd>(world[id], data);
    origin.controller = std::make_unique<cluster_controller>(
        world[id], *origin.store, *origin.view,
        [this](node_id edge) {
          return silent_since_ms.contains(edge) ? world.now_ms() - silent_since_ms[edge] : 0;
        },
        [this](cluster_map& next) {
          ++plans;
          return next.shards().empty() && (next.add_shards()->add_replicas(3), true);
        },
        [this] { return hears_most_origins; });
  }
  /// Restarts every origin on an earlier copy of etcd.
  void go_back_to(const testing::fake_etcd_data& copy) {
    for (running& origin : origins) {
      origin.controller.reset();
    }
    world.run_for(1000);
    data = copy;
    for (node_id id = 0; id < origins.size(); ++id) {
      start(id, roster_with(2));
    }
  }
  void silence(const std::vector<node_id>& edges) {
    std::ranges::for_each(edges, [&](node_id id) { silent_since_ms[id] = world.now_ms(); });
  }
  /// 200, or the refusal's status. As a client does, it follows a 307.
  int submit(const cluster_controller::edit& change, std::optional<std::uint64_t> follows = {},
             bool wanted = true) {
    const int status = submit_once(change, follows, wanted);
    return status == 307 && !follows ? submit_once(change, origins[0].view->map().epoch(), wanted) : status;
  }
  int submit_once(cluster_controller::edit change, std::optional<std::uint64_t> follows = {},
                  bool wanted = true) {
    int status = 0;
    origins[0].controller->submit({std::move(change), follows, [=] { return wanted; },
                                   [&](const auto& refusal) { status = refusal ? refusal->status : 200; }});
    world.run_for(600);
    return status;
  }
  int command(map_command what, map_scope scope, const std::string& name,
              std::optional<std::uint64_t> follows = {}, bool wanted = true) {
    return submit(
        [=](cluster_map& map, std::uint64_t after) {
          return apply_command(map, what, scope, name, after, always_intact);
        },
        follows, wanted);
  }
  int send_roster(const cluster_map& roster, std::optional<std::uint64_t> follows = {}) {
    return submit([&](cluster_map& map, std::uint64_t after) { return apply_roster(map, roster, after); },
                  follows);
  }
  /// Those from `first` on.
  cluster_controller::edit revoking(member_id first, int count = 1, bool revoked = true) {
    std::vector<member_id> members(count);
    std::iota(members.begin(), members.end(), first);
    return [=, this](cluster_map& next, std::uint64_t after) {
      return apply_revocation(next, origins[0].view->pages(), members, revoked, after);
    };
  }
  [[nodiscard]] bool all_refuse(member_id member) const {
    return std::ranges::all_of(origins,
                               [=](const running& each) { return cluster::is_revoked(*each.view, member); });
  }
  [[nodiscard]] const cluster_map& map() const { return origins[2].view->map(); }
  [[nodiscard]] cluster::node_state state(int id) const { return map().nodes(id).state(); }

  testing::fake_world world{1};
  testing::fake_etcd_data data;
  std::map<node_id, millis> silent_since_ms;
  int plans = 0;
  bool hears_most_origins = true;
  std::array<running, 3> origins;
};

TEST_F(keeping_the_map, three_origins_seed_one_map_and_then_leave_it_alone) {
  const std::size_t writes = data.writes;
  world.run_for(60'000);
  for (const running& origin : origins) {
    EXPECT_EQ(origin.view->map().epoch(), 1);
    EXPECT_EQ(origin.view->map().shards_size(), 1);
  }
  EXPECT_EQ(data.writes, writes);
}

TEST_F(keeping_the_map, a_restart_never_undoes_a_drain_that_followed_the_same_map_as_its_own) {
  const auto at = [&](const char* name, map_command what, std::uint64_t follows) {
    return command(what, map_scope::machine, name, follows);
  };
  const std::uint64_t seen = map().epoch();
  EXPECT_EQ(at("n3", map_command::drain, seen), 200);
  EXPECT_EQ(at("n3", map_command::drain_for_restart, seen), 409);

  EXPECT_EQ(at("n4", map_command::drain_for_restart, seen), 200);
  EXPECT_EQ(at("n4", map_command::drain, seen), 200);
  EXPECT_EQ(at("n4", map_command::undrain, seen), 409);
  EXPECT_EQ(state(4), cluster::draining);

  EXPECT_EQ(at("n5", map_command::drain_for_restart, seen), 200);
  EXPECT_EQ(at("n5", map_command::drain_for_restart, seen), 200);
  EXPECT_EQ(state(5), cluster::draining);
  EXPECT_EQ(at("n5", map_command::undrain, seen), 200);
  EXPECT_EQ(at("n5", map_command::drain_for_restart, seen), 409) << "a copy that came late";
  EXPECT_EQ(state(5), cluster::active);
}

TEST_F(keeping_the_map, an_origin_shows_its_map_only_once_etcd_has_confirmed_it) {
  const auto confirm = [&] {
    std::optional<int> status;
    origins[2].controller->confirm([&](const auto& refusal) { status = refusal ? refusal->status : 200; });
    world.run_until([&] { return status.has_value(); }, 100);
    return status;
  };
  origins[2].store->reachable = false;
  ASSERT_EQ(command(map_command::drain, map_scope::machine, "n4"), 200);
  EXPECT_EQ(confirm(), 503);
  origins[2].store->reachable = true;
  EXPECT_EQ(confirm(), 200);
  EXPECT_EQ(state(4), cluster::draining);
}

TEST_F(keeping_the_map, a_stale_read_confirms_no_map) {
  origins[2].store->reachable = false;
  const testing::fake_etcd_data before = data;
  ASSERT_EQ(command(map_command::drain, map_scope::machine, "n4"), 200);
  origins[2].store->reachable = true;
  origins[2].store->stale = before;
  std::optional<cluster::node_state> shown;
  origins[2].controller->confirm([&](const auto& /*refusal*/) { shown = state(4); });
  world.run_for(100);
  EXPECT_EQ(shown, cluster::draining);
}

TEST_F(keeping_the_map, a_machine_is_dead_after_twenty_silent_seconds_and_active_on_its_return) {
  silence({4});
  world.run_for(19'900);
  EXPECT_EQ(state(4), cluster::active);
  world.run_for(1200);
  EXPECT_EQ(state(4), cluster::dead);
  silent_since_ms.clear();
  world.run_for(1100);
  EXPECT_EQ(state(4), cluster::active);
  EXPECT_EQ(map().epoch(), 3);
}

TEST_F(keeping_the_map, origins_that_were_frozen_cut_off_or_restarted_declare_nobody_dead) {
  silence({4});
  world[0].pause();
  origins[1].store->reachable = false;
  world.run_for(15'000);
  start(2, roster_with(2));
  world.run_for(15'000);
  world[0].resume();
  origins[1].store->reachable = true;
  world.run_for(4000);
  EXPECT_EQ(map().epoch(), 1);
  world.run_for(2000);
  EXPECT_EQ(state(4), cluster::dead);
}

TEST_F(keeping_the_map, origins_that_hear_nobody_blame_themselves) {
  silence({3, 4, 5, 6});
  world.run_for(60'000);
  silent_since_ms.erase(3);
  world.run_for(5000);
  EXPECT_EQ(map().epoch(), 1);
}

TEST_F(keeping_the_map, a_drained_site_stays_drained_while_it_is_down) {
  origins[0].store->runs_twice = true;
  EXPECT_EQ(command(map_command::drain, map_scope::site, "s1"), 200);
  silence({5, 6});
  world.run_for(30'000);
  EXPECT_EQ(state(5), cluster::draining);
  silent_since_ms.clear();
  EXPECT_EQ(command(map_command::undrain, map_scope::machine, "n5"), 200);
  EXPECT_EQ(state(5), cluster::active);
  EXPECT_EQ(state(6), cluster::draining);
}

TEST_F(keeping_the_map, unsafe_commands_are_refused) {
  EXPECT_EQ(command(map_command::drain, map_scope::machine, "n0"), 404);
  EXPECT_EQ(command(map_command::remove, map_scope::machine, "n4"), 409) << "it is active";
  EXPECT_EQ(command(map_command::drain, map_scope::site, "s0"), 200);
  EXPECT_EQ(command(map_command::drain, map_scope::site, "s1"), 409) << "it is the last";
  EXPECT_EQ(command(map_command::remove, map_scope::site, "s0"), 409) << "n3 keeps a shard";
  EXPECT_EQ(state(4), cluster::draining);
  EXPECT_EQ(command(map_command::remove, map_scope::machine, "n4"), 200);
  EXPECT_EQ(command(map_command::undrain, map_scope::machine, "n4"), 409) << "it has gone for good";
  origins[0].store->reachable = false;
  EXPECT_EQ(command(map_command::undrain, map_scope::machine, "n3"), 503);
}

TEST_F(keeping_the_map, a_new_site_is_in_service_once_it_is_heard) {
  silent_since_ms = {{7, 0}, {8, 0}};
  const cluster_map roster =
      cluster::roster_from_json(cluster::to_json(roster_with(3))).value_or(cluster_map());
  EXPECT_EQ(send_roster(roster), 200);
  EXPECT_EQ(map().nodes(8).site(), 2);
  EXPECT_EQ(state(7), cluster::dead);
  silent_since_ms.clear();
  start(1, roster_with(2));  // with the older settings file
  world.run_for(1100);
  EXPECT_EQ(state(7), cluster::active);
  EXPECT_EQ(origins[1].view->map().nodes_size(), 9);

  cluster_map shuffled = roster;
  shuffled.mutable_nodes()->SwapElements(3, 4);
  EXPECT_EQ(send_roster(shuffled), 409);
}

TEST_F(keeping_the_map, a_machine_cannot_change_its_site) {
  cluster_map moved = roster_with(2);
  moved.mutable_nodes(3)->set_site(1);
  EXPECT_EQ(send_roster(moved), 409);
}

TEST_F(keeping_the_map, a_map_that_etcd_has_lost_is_stored_again_before_anything_is_planned) {
  const testing::fake_etcd_data copy = data;
  ASSERT_EQ(command(map_command::drain, map_scope::machine, "n3"), 200);
  const cluster_map at_edges = map();
  go_back_to(copy);
  const int plans_before = plans;
  world.run_for(600);
  ASSERT_EQ(state(3), cluster::active);
  EXPECT_EQ(plans, plans_before);
  origins[0].view->adopt(at_edges);
  world.run_for(2000);
  EXPECT_EQ(state(3), cluster::draining);
  EXPECT_GT(map().epoch(), at_edges.epoch());
}

TEST_F(keeping_the_map, no_command_is_confirmed_that_the_newer_map_of_the_edges_would_replace) {
  const testing::fake_etcd_data copy = data;
  ASSERT_EQ(command(map_command::drain, map_scope::machine, "n3"), 200);
  ASSERT_EQ(command(map_command::drain, map_scope::machine, "n4"), 200);
  const cluster_map at_edges = map();
  silence({3, 4, 5, 6});
  world.run_for(3000);
  go_back_to(copy);
  std::vector<int> statuses;
  const auto revoke = [&] {
    origins[0].controller->submit(
        {revoking(7), std::nullopt, [] { return true; },
         [&](const auto& refusal) { statuses.push_back(refusal ? refusal->status : 200); }});
  };
  revoke();
  world.run_for(4000);
  EXPECT_EQ(statuses, std::vector{503});

  silent_since_ms.clear();
  revoke();
  world.run_for(300);
  origins[0].view->adopt(at_edges);
  world.run_for(2000);
  EXPECT_EQ(statuses, (std::vector{503, 200}));
  EXPECT_EQ(state(4), cluster::draining);
  EXPECT_TRUE(all_refuse(7));
}

TEST_F(keeping_the_map, revocations_leave_the_map_for_pages) {
  world.run_for(1000);
  ASSERT_EQ(submit(revoking(1, 6000)), 200);
  world.run_for(3000);
  EXPECT_EQ(map().revocations_size(), 0);
  EXPECT_TRUE(all_refuse(6000));

  ASSERT_EQ(submit(revoking(10'000, 6000)), 200);
  world.run_for(3000);
  EXPECT_EQ(map().revocation_pages_size(), 2);
}

TEST_F(keeping_the_map, an_origin_that_was_upgraded_alone_leaves_the_map_to_the_others) {
  world.run_for(1000);
  cluster_map earlier = map();
  earlier.set_requirements(0x1fff);  // as release 0.7.0 left it
  testing::fake_etcd_data copy = data;
  copy.keys.at(map_key).value = '\0' + earlier.SerializeAsString();
  hears_most_origins = false;
  go_back_to(copy);
  silent_since_ms[4] = world.now_ms();
  world.run_for(60'000);
  EXPECT_EQ(data.writes, copy.writes);
  hears_most_origins = true;
  world.run_for(2000);
  EXPECT_TRUE(cluster::has_own_protocol(map()));
}

TEST_F(keeping_the_map, origins_with_empty_disks_read_the_pages_from_etcd_and_put_back_those_that_it_lost) {
  world.run_for(1000);
  const testing::fake_etcd_data without_pages = data;
  origins[0].store->runs_twice = true;
  for (member_id first = 1; first < 20'000; first += cluster::min_page_entries) {
    ASSERT_EQ(submit(revoking(first, cluster::min_page_entries)), 200);
    world.run_for(600);
  }
  const cluster::page_map at_an_edge = origins[0].view->pages().held();
  ASSERT_EQ(at_an_edge.size(), 20);
  EXPECT_EQ(map().taken_pages_size(), 0);

  go_back_to(without_pages);
  world.run_for(1000);
  ASSERT_FALSE(cluster::is_revoked(*origins[0].view, 1));
  for (const auto& [id, bytes] : at_an_edge) {
    origins[1].view->add_page(bytes);
  }
  world.run_for(3000);
  go_back_to(testing::fake_etcd_data(data));
  world.run_for(1000);
  EXPECT_EQ(map().revocation_pages_size(), 20);
  EXPECT_EQ(map().taken_pages_size(), 20);
  EXPECT_TRUE(all_refuse(1) && all_refuse(20'000));
  EXPECT_FALSE(all_refuse(20'001));
}

TEST_F(keeping_the_map, an_origin_that_has_heard_the_edges_takes_commands_while_all_are_down) {
  world.run_for(1000);
  silence({3, 4, 5, 6});
  world.run_for(10'000);
  EXPECT_EQ(command(map_command::drain, map_scope::machine, "n3"), 200);
}

TEST_F(keeping_the_map, an_edge_that_joins_a_drained_site_starts_drained_until_that_is_undrained) {
  cluster_map roster = roster_with(2);
  for (const map_command what : {map_command::drain, map_command::undrain}) {
    ASSERT_EQ(command(what, map_scope::site, "s1"), 200);
    const int id = roster.nodes_size();
    roster.add_nodes()->set_name("n" + std::to_string(id));
    roster.mutable_nodes(id)->set_site(1);
    ASSERT_EQ(send_roster(roster), 200);
    world.run_for(1000);
    EXPECT_EQ(map().nodes(id).state(), what == map_command::drain ? cluster::draining : cluster::active);
  }
}

TEST_F(keeping_the_map, a_restarted_origin_brings_changed_addresses) {
  cluster_map moved = roster_with(2);
  moved.mutable_nodes(5)->set_peer_address("10.0.0.5:8101");
  start(0, moved);
  world.run_for(5000);
  EXPECT_EQ(map().nodes(5).peer_address(), "10.0.0.5:8101");
  EXPECT_EQ(map().epoch(), 2);
}

TEST_F(keeping_the_map, an_origin_with_an_older_settings_file_reverts_no_address_but_the_operator_can) {
  cluster_map moved = roster_with(2);
  moved.mutable_nodes(5)->set_public_url("https://new");
  EXPECT_EQ(send_roster(moved), 200);
  start(1, roster_with(2));
  world.run_for(2000);
  EXPECT_EQ(map().nodes(5).public_url(), "https://new");
  EXPECT_EQ(send_roster(roster_with(2)), 200);
  start(1, moved);
  world.run_for(2000);
  EXPECT_EQ(map().nodes(5).public_url(), "");
}

TEST_F(keeping_the_map, a_change_that_names_no_epoch_is_redirected_only_if_it_could_undo_another) {
  using edit = cluster_controller::edit;
  const auto drain = [](bool on) -> edit {
    return [on](cluster_map& next, std::uint64_t after) {
      return apply_command(next, on ? map_command::drain : map_command::undrain, map_scope::site, "s1", after,
                           always_intact);
    };
  };
  const auto revoke = [this](bool on) { return revoking(7, 1, on); };
  const auto move = [](bool on) -> edit {
    cluster_map roster = roster_with(2);
    roster.mutable_nodes(5)->set_public_url(on ? "https://new" : "");
    return [roster](cluster_map& next, std::uint64_t after) { return apply_roster(next, roster, after); };
  };
  origins[0].store->runs_twice = true;
  for (const auto& [made, opposite] :
       {std::pair(drain(true), drain(false)), {revoke(true), revoke(false)}, {move(true), move(false)}}) {
    ASSERT_EQ(submit_once(made), 200) << "the first has nothing to undo";
    const std::string confirmed = map().SerializeAsString();
    const std::uint64_t redirected_to = map().epoch();
    EXPECT_EQ(submit_once(opposite), 307);
    EXPECT_EQ(map().SerializeAsString(), confirmed);
    EXPECT_EQ(submit_once(made), 200) << "nor has a repeat";
    EXPECT_EQ(submit_once(opposite, redirected_to), 409);
    EXPECT_EQ(submit_once(opposite, map().epoch()), 200);
  }
}

TEST_F(keeping_the_map, a_late_command_does_not_undo_a_later_one) {
  const std::uint64_t before = map().epoch();
  EXPECT_EQ(command(map_command::undrain, map_scope::machine, "n5"), 200)
      << "it counts though it changes nothing";
  EXPECT_EQ(command(map_command::drain, map_scope::site, "s1", before), 409);
  EXPECT_EQ(command(map_command::drain, map_scope::machine, "n5", {}, false), 503) << "its client has gone";
  EXPECT_EQ(command(map_command::drain, map_scope::machine, "n5", before + 100), 409);
  EXPECT_EQ(state(5), cluster::active);
  EXPECT_EQ(state(6), cluster::active);
  EXPECT_EQ(command(map_command::drain, map_scope::machine, "n6", before), 200) << "nothing later named it";
  EXPECT_EQ(command(map_command::drain, map_scope::machine, "n6", before), 200) << "a repeat";

  cluster_map moved = roster_with(2);
  moved.mutable_nodes(5)->set_public_url("https://late");
  EXPECT_EQ(send_roster(roster_with(2)), 200);
  EXPECT_EQ(send_roster(moved, before), 409);
  EXPECT_EQ(map().nodes(5).public_url(), "");
}

}  // namespace
}  // namespace touchline::origin
