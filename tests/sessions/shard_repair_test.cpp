// Shards come back to the fault table, by the planner alone or after an operator's `remove`.
#include <gtest/gtest.h>

#include "origin/controller/map_edits.h"
#include "sessions/model/quorum.h"
#include "sessions/sim_cluster.h"

namespace touchline::testing {
namespace {

constexpr match_id match = 1;

struct planned_cluster : sim_cluster {
  planned_cluster(std::uint64_t seed, std::uint32_t sites, std::uint32_t machines)
      : sim_cluster(seed,
                    {.sites = sites, .machines = machines, .few_shards = false, .dead_after_ms = 8000}) {}

  bool becomes(const std::function<bool()>& condition, millis limit_ms = 60'000) {
    for (millis waited_ms = 0; waited_ms < limit_ms && !condition(); waited_ms += 250) {
      world.run_for(250);
    }
    return condition();
  }
  bool settles() {
    world.run_for(1000);
    return becomes([this] { return settled(); });
  }

  /// Posts a new impression to each shard, and gives how many were not confirmed.
  int refused_at(node_id edge) {
    const int shards = map().shards_size();
    const std::uint64_t before = confirmed;
    ++segment;
    for (int shard = 0; shard < shards; ++shard) {
      (*this)[edge].edge->record({.session = {static_cast<shard_id>(shard), 1, 2}, .match = match},
                                 {{segment, 0, 0}}, [this](const sessions::receipts_result& posted) {
                                   confirmed += posted.status == sessions::outcome::confirmed ? 1 : 0;
                                 });
    }
    world.run_for(2000);
    return shards - static_cast<int>(confirmed - before);
  }
  bool counts_all_that_was_confirmed() {
    return becomes([this] {
      const auto found = (*this)[origins()[0]].accounts().totals_of(match);
      return found && found->by_sponsor == std::vector<std::uint64_t>{confirmed};
    });
  }

  /// As the origins would.
  bool accepts_removal_of(node_id edge) {
    cluster::cluster_map next = map();
    next.mutable_nodes(static_cast<int>(edge))->set_name("gone");
    return !origin::apply_command(next, origin::map_command::remove, origin::map_scope::machine, "gone",
                                  next.epoch(), [this](shard_id shard, node_id machine) {
                                    return (*this)[origins()[0]].origin->is_intact(shard, machine);
                                  });
  }

  /// As after a restore from a backup that lacks the `emptied`, at a time when machine 0 has been retired.
  void restore_without_0(const std::vector<node_id>& emptied) {
    for (const node_id edge : emptied) {
      kill(edge);
    }
    ASSERT_EQ(refused_at(edges().back()), 0);
    for (const node_id edge : emptied) {
      (*this)[edge].media.stored = {};
    }
    restart_all_but({0});
    world.run_for(30'000);
  }

  void restart_all_but(const std::vector<node_id>& absent) {
    for (const node_id edge : edges()) {
      kill(edge);
      if (!sessions::holds(absent, edge)) {
        start(edge, true);
      }
    }
  }

  std::uint64_t confirmed = 0;
  segment_number segment = 0;
};

TEST(ShardRepair, AnUndrainedThirdSiteSurvivesTheLossOfAnotherAsSoonAsShardsAreWhole) {
  planned_cluster cluster(1, 3, 2);
  ASSERT_TRUE(cluster.settles());
  for (const auto state : {cluster::draining, cluster::active}) {
    ASSERT_TRUE(cluster.settles());
    cluster[0].wanted_state = cluster[1].wanted_state = state;
    cluster.world.run_for(1000);
  }
  ASSERT_TRUE(cluster.becomes([&] { return cluster.whole(); }));
  cluster.kill(4);
  cluster.kill(5);
  EXPECT_EQ(cluster.refused_at(2), 0);
}

TEST(ShardRepair, AnUndrainBesideASilentSiteLeavesTheOthersReadyAndEnds) {
  sim_cluster cluster(1, {.sites = 5});
  cluster[0].wanted_state = cluster::draining;
  cluster.world.run_for(15'000);
  ASSERT_EQ(cluster.map().shards(0).replicas_size(), 3);
  cluster.kill(1);
  cluster[0].wanted_state = cluster::active;
  for (int turn = 0; turn < 100; ++turn) {
    cluster.world.run_for(100);
    ASSERT_TRUE(cluster[2].control->ready());
  }
  EXPECT_EQ(cluster.map().shards(0).replicas_size(), 5);
}

TEST(ShardRepair, AFullDiskDoesNotStopTheRepairOfADeadMachine) {
  planned_cluster cluster(1, 6, 1);
  ASSERT_TRUE(cluster.settles());
  cluster[1].media.full = true;
  cluster.kill(0);
  EXPECT_TRUE(cluster.becomes([&] { return sessions::handed_over(cluster.map(), 0); }));
  cluster.kill(2);
  EXPECT_EQ(cluster.refused_at(3), 0);
}

TEST(ShardRepair, ADrainWaitsForANewcomerThatIsSlowToCopy) {
  planned_cluster cluster(1, 4, 1);
  ASSERT_TRUE(cluster.settles());
  ASSERT_EQ(cluster.refused_at(1), 0);
  cluster[1].media.full = true;
  cluster[3].wanted_state = cluster::draining;
  EXPECT_FALSE(cluster.becomes([&] { return sessions::handed_over(cluster.map(), 3); }, 30'000));
  cluster[1].media.full = false;
  ASSERT_TRUE(cluster.becomes([&] { return sessions::handed_over(cluster.map(), 3); }));
  cluster.kill(3);
  cluster.kill(0);
  EXPECT_EQ(cluster.refused_at(2), 0);
  EXPECT_TRUE(cluster.counts_all_that_was_confirmed());
}

TEST(ShardRepair, ANewcomerThatARepairLeftBehindStaysReadyAndItsShardsAreShort) {
  planned_cluster cluster(1, 6, 1);
  ASSERT_TRUE(cluster.settles());
  cluster[1].media.full = true;
  cluster.kill(0);
  ASSERT_TRUE(cluster.becomes([&] { return sessions::handed_over(cluster.map(), 0); }));
  cluster.world.run_for(2000);
  EXPECT_TRUE(cluster[1].control->ready());
  EXPECT_FALSE(cluster.whole());
  cluster[1].media.full = false;
  EXPECT_TRUE(cluster.settles());
}

TEST(ShardRepair, ACopyTakesNoRoundTripForEachOldMatch) {
  sim_cluster cluster(1, {.sites = 4, .limits = {.close_after_ms = 1000}});
  cluster.world.run_for(5000);
  for (match_id old = 1; old <= 300; ++old) {
    cluster[0].edge->record({.session = {0, 1, 2}, .match = old}, {{1, 0, 0}}, [](const auto& /*posted*/) {});
  }
  cluster.world.run_for(25'000);
  const node_id leaving = cluster.map().shards(0).replicas(2);
  cluster[leaving].wanted_state = cluster::draining;
  cluster.world.run_for(10'000);
  EXPECT_TRUE(sessions::handed_over(cluster.map(), leaving));
  EXPECT_TRUE(cluster.settled());
}

TEST(ShardRepair, AFirstStartGoesOnWithoutOneEdge) {
  for (const std::uint32_t machines : {1, 2}) {
    planned_cluster cluster(1, 3, machines);
    cluster.kill(0);
    cluster.world.run_for(14'000);
    EXPECT_TRUE(cluster[1].control->ready());
    EXPECT_EQ(cluster.refused_at(1), 0);
    EXPECT_TRUE(cluster.counts_all_that_was_confirmed());
    cluster.start(0, true);
    ASSERT_TRUE(cluster.settles());
    cluster.kill(2);
    EXPECT_EQ(cluster.refused_at(0), 0);
  }
}

TEST(ShardRepair, FiveSitesRecoverWithoutOneThatDiedWhileItDrained) {
  planned_cluster cluster(1, 5, 1);
  ASSERT_TRUE(cluster.settles());
  ASSERT_EQ(cluster.refused_at(1), 0);
  cluster[0].wanted_state = cluster::draining;
  cluster.restart_all_but({0});
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.refused_at(1), 0);
  EXPECT_TRUE(cluster.counts_all_that_was_confirmed());
}

TEST(ShardRepair, NoMachineIsRemovedFromAShardThatHasNoMajorityWithoutIt) {
  planned_cluster cluster(1, 3, 1);
  ASSERT_TRUE(cluster.settles());
  cluster.kill(0);
  EXPECT_FALSE(cluster.accepts_removal_of(0));
  cluster.kill(1);
  cluster.world.run_for(10'000);
  EXPECT_FALSE(cluster.accepts_removal_of(0));
  cluster.start(1);
  cluster.world.run_for(1000);
  EXPECT_TRUE(cluster.accepts_removal_of(0));
}

TEST(ShardRepair, AnAddBesideASiteThatHearsOnlyTheOriginsKeepsTotalsComing) {
  for (const bool whole_site : {false, true}) {
    SCOPED_TRACE(whole_site);
    planned_cluster cluster(1, 3, 1);
    ASSERT_TRUE(cluster.settles());
    const node_id added = cluster.add_machine(0);
    whole_site ? cluster.world.cut({0, added}, {1, 2}) : cluster.world.cut({added}, {0, 1, 2});
    cluster.world.run_for(35'000);
    EXPECT_EQ(cluster.refused_at(1), 0);
    EXPECT_TRUE(cluster.counts_all_that_was_confirmed());
  }
}

TEST(ShardRepair, ADrainBesideASiteThatHearsOnlyTheOriginsWaitsAndStopsNoWrite) {
  planned_cluster cluster(1, 3, 1);
  ASSERT_TRUE(cluster.settles());
  cluster.world.cut({2}, {0, 1});
  cluster[0].wanted_state = cluster::draining;
  cluster.world.run_for(30'000);
  EXPECT_EQ(cluster.refused_at(1), 0);
  cluster.world.heal();
  EXPECT_TRUE(cluster.becomes([&] { return sessions::handed_over(cluster.map(), 0); }));
  EXPECT_TRUE(cluster.counts_all_that_was_confirmed());
}

TEST(ShardRepair, AMachineThatMayHaveTheLastCopyIsWaitedForAndNotRemoved) {
  for (const std::uint32_t sites : {3, 5}) {
    SCOPED_TRACE(sites);
    planned_cluster cluster(1, sites, 1);
    ASSERT_TRUE(cluster.settles());
    cluster.restore_without_0(sites == 3 ? std::vector<node_id>{1} : std::vector<node_id>{1, 2});
    EXPECT_FALSE(cluster.accepts_removal_of(0));
    cluster.start(0);
    ASSERT_TRUE(cluster.settles());
    EXPECT_EQ(cluster.map().emptied_epochs_size() + cluster.map().losses_size(), 0);
    EXPECT_EQ(cluster.refused_at(1), 0);
    EXPECT_TRUE(cluster.counts_all_that_was_confirmed());
    cluster.kill(0);
    EXPECT_TRUE(cluster.becomes([&] { return cluster.accepts_removal_of(0); }));
  }
}

TEST(ShardRepair, AMachineWhoseDataIsGoneCanBeRemovedAfterAnEmptyStart) {
  planned_cluster cluster(1, 3, 1);
  ASSERT_TRUE(cluster.settles());
  cluster.restore_without_0({1});
  cluster[0].media.stored = {};
  cluster.start(0);
  cluster.world.run_for(15'000);
  cluster.kill(0);
  EXPECT_TRUE(cluster.becomes([&] { return cluster.accepts_removal_of(0); }));
}

TEST(ShardRepair, EdgesThatStartOnceOnEachOthersDisksEraseNothing) {
  planned_cluster cluster(1, 3, 2);
  ASSERT_TRUE(cluster.settles());
  ASSERT_EQ(cluster.refused_at(1), 0);
  cluster.world.run_for(30'000);
  for (int swaps = 0; swaps < 2; ++swaps) {
    for (const node_id edge : cluster.edges()) {
      cluster.kill(edge);
      cluster.world.isolate({edge});
    }
    for (const node_id edge : {0, 2, 4}) {
      std::swap(cluster[edge].media.stored, cluster[edge + 1].media.stored);
    }
    cluster.restart_all_but({});
    cluster.world.run_for(5000);
  }
  cluster.world.heal();
  ASSERT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.refused_at(1), 0);  // so that totals from before cannot pass
  EXPECT_TRUE(cluster.counts_all_that_was_confirmed());
}

/// At any moment of an add or a drain, as many machines go for good as the network allows, and perhaps the
/// others restart. The operator does nothing but remove those that have gone.
TEST(Invariant, AShardWhoseMajorityHasItsDataIsAlwaysBroughtBack) {
  constexpr std::array<std::pair<std::uint32_t, std::uint32_t>, 6> shapes{
      {{1, 4}, {2, 2}, {3, 1}, {3, 2}, {5, 1}, {6, 1}}};
  for (std::uint64_t seed = 0; seed < 18; ++seed) {
    SCOPED_TRACE(seed);
    const auto [sites, machines] = shapes[seed % shapes.size()];
    planned_cluster cluster(seed, sites, machines);
    fake_world& world = cluster.world;
    ASSERT_TRUE(cluster.settles());
    ASSERT_EQ(cluster.refused_at(2), 0);
    const std::vector<node_id> gone = sites == 6 ? std::vector<node_id>{0, 1} : std::vector<node_id>{0};
    if (world.chance(0.5)) {
      cluster.add_machine(static_cast<site_id>(world.between(0, sites - 1)));
    } else if (sites * machines > 3) {
      cluster[0].wanted_state = cluster::draining;
    }
    world.run_for(world.between(0, 3000));
    if (world.chance(0.6)) {
      cluster.restart_all_but(gone);
    } else {
      std::ranges::for_each(gone, [&](node_id edge) { cluster.kill(edge); });
    }
    for (const node_id edge : gone) {
      ASSERT_TRUE(cluster.becomes([&] { return cluster.accepts_removal_of(edge); }));
      cluster[edge].wanted_state = cluster::removed;
    }
    ASSERT_TRUE(cluster.settles());
    EXPECT_TRUE(sessions::handed_over(cluster.map(), 0));
    EXPECT_EQ(cluster.refused_at(2), 0);
    EXPECT_TRUE(cluster.counts_all_that_was_confirmed());
  }
}

}  // namespace
}  // namespace touchline::testing
