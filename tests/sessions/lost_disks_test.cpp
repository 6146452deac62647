// A loss is reported when most of a shard's disks have been emptied, corrupted or rolled back, and only then.
#include <gtest/gtest-spi.h>

#include <span>

#include "sessions/simulated_shard.h"

namespace touchline::testing {
namespace {

class LostDisks : public simulated_shard {
 protected:
  void SetUp() override {
    simulated_shard::SetUp();
    for (const node_id origin : cluster.origins()) {
      cluster[origin].origin->set_played({match});
    }
  }

  void kill_replicas() {
    for (const node_id node : replicas) {
      cluster.kill(node);
    }
  }
  void start_replicas() {
    for (const node_id node : replicas) {
      cluster.start(node);
    }
  }
  /// The receipt is on the first three disks alone, and the origins have not heard of it.
  void confirm_at_three() {
    world.isolate({replicas[0], replicas[1], replicas[2]});
    ASSERT_TRUE(record(home, {5, 0, 0}));
    kill_replicas();
    world.heal();
  }
  /// The shards' entries survive.
  void corrupt_records(node_id node) {
    std::erase_if(cluster[node].media.stored,
                  [](const auto& row) { return row.first.front() != sessions::disk_keys::entry; });
    cluster[node].media.damaged = true;
  }
  /// Starts the first replica on `disk`. Power fails as soon as it is ready, and takes the next two disks.
  void lose_two_disks_as_the_first_is_ready(const disk_media::contents& disk) {
    cluster[home].media.stored = disk;
    cluster[home].media.latency_ms = 200;
    start_replicas();
    ASSERT_LT(world.run_until([&] { return cluster[home].control->ready(); }, 20'000), 20'000);
    kill_replicas();
    cluster[replicas[1]].media.stored.clear();
    cluster[replicas[2]].media.stored.clear();
    start_replicas();
    world.run_for(10'000);
  }
  std::optional<std::uint64_t> lost() { return cluster[outsider()].accounts().lost(match, 0); }
};

TEST_F(LostDisks, AnEmptiedEdgeCanBeReliedOnAsSoonAsItIsReady) {
  confirm_at_three();
  lose_two_disks_as_the_first_is_ready({});
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{1});
}

TEST_F(LostDisks, ARolledBackEdgeCanBeReliedOnAsSoonAsItIsReady) {
  const disk_media::contents earlier = cluster[home].media.stored;
  confirm_at_three();
  cluster[replicas[3]].media.full = cluster[replicas[4]].media.full = true;
  lose_two_disks_as_the_first_is_ready(earlier);
  cluster[replicas[3]].media.full = cluster[replicas[4]].media.full = false;
  EXPECT_EQ(totals(outsider()), counts{1});
}

TEST_F(LostDisks, CorruptionOfMostDisksIsReportedThoughTheirEdgesStopAsTheyFindIt) {
  confirm_at_three();
  for (const node_id node : {replicas[0], replicas[1], replicas[2]}) {
    corrupt_records(node);
    cluster.start(node);
    world.run_until([&] { return !cluster[node].media.damaged; }, 1000);
    cluster.kill(node);
  }
  start_replicas();
  world.run_for(10'000);
  EXPECT_EQ(lost(), 0);
  EXPECT_FALSE(cluster[outsider()].accounts().totals_of(match).has_value());
}

TEST_F(LostDisks, ARollbackOfMostDisksIsReportedThoughNothingHadBeenCounted) {
  std::map<node_id, disk_media::contents> earlier;
  for (const node_id node : replicas) {
    earlier[node] = cluster[node].media.stored;
  }
  cluster.kill(replicas[3]);
  cluster.kill(replicas[4]);
  ASSERT_TRUE(change(home));
  world.run_for(2000);
  ASSERT_TRUE(record(home, {5, 0, 0}));
  for (const node_id node : {replicas[0], replicas[1], replicas[2]}) {
    cluster.kill(node);
    cluster[node].media.stored = earlier[node];
  }
  start_replicas();
  world.run_for(10'000);
  EXPECT_EQ(lost(), 0);
  EXPECT_FALSE(cluster[outsider()].accounts().totals_of(match).has_value());
  EXPECT_FALSE(read(home).has_value());
}

class LateWitness : public LostDisks {
 protected:
  /// The power fails, and that many replicas go back. The origin that remembers their stamps starts last.
  void roll_back(std::size_t count, bool stale_origin_first, const std::function<void()>& meanwhile = [] {}) {
    world.run_for(3000);
    std::map<node_id, disk_media::contents> earlier;
    for (const node_id node : std::span(replicas).first(count)) {
      earlier[node] = cluster[node].media.stored;
    }
    cut_off_last_two();
    for (segment_number number = 0; number < 30; ++number) {
      ASSERT_TRUE(record(home, {number, 0, 0}));
    }
    world.run_for(3000);
    const node_id stale = cluster.origins()[0];
    const node_id witness = cluster.origins()[1];
    const auto stamps = cluster[witness].origin->ledger_stamps();
    cluster.kill(stale);
    cluster.kill(witness);
    kill_replicas();
    world.heal();
    for (const auto& [node, stored] : earlier) {
      cluster[node].media.stored = stored;
    }
    if (stale_origin_first) {
      cluster.start(stale);
    }
    start_replicas();
    if (absent) {
      cluster.kill(*absent);
    }
    world.run_for(8000);
    meanwhile();
    cluster.start(witness);
    cluster[witness].origin->set_played({match});
    for (const auto& [edge, stamp] : stamps) {
      cluster[witness].origin->expect_stamp(edge, stamp);
    }
    if (stale_origin_first) {
      cluster[stale].origin->set_played({match});
    }
    world.run_for(15'000);
  }
  /// More commits than were lost.
  void record_more() {
    for (segment_number number = 30; number < 90; ++number) {
      ASSERT_TRUE(record(home, {number, 0, 0}));
    }
  }
  void record_more_and_restart(int times = 1) {
    record_more();
    for (int restarts = 0; restarts < times; ++restarts) {
      kill_replicas();
      start_replicas();
      world.run_for(8000);
    }
  }

  std::optional<node_id> absent;  // as the power returns
};

TEST_F(LateWitness, ExposesARollbackThoughTheEdgesHadStoppedWaiting) {
  roll_back(3, false);
  EXPECT_TRUE(lost().has_value());
}

TEST_F(LateWitness, ExposesARollbackThatAStaleOriginHadPassed) {
  roll_back(3, true);
  EXPECT_TRUE(lost().has_value());
}

TEST_F(LateWitness, ExposesARollbackThatNewCommitsHaveOvertaken) {
  roll_back(3, true, [this] { record_more(); });
  EXPECT_TRUE(lost().has_value());
}

TEST_F(LateWitness, ExposesARollbackThoughTheEdgesHaveRestartedAgain) {
  roll_back(3, true, [this] { record_more_and_restart(); });
  EXPECT_TRUE(lost().has_value());
}

TEST_F(LateWitness, ExposesARollbackHoweverOftenTheEdgesHaveRestarted) {
  roll_back(3, true, [this] { record_more_and_restart(20); });
  EXPECT_TRUE(lost().has_value());
}

/// The number decides the order in which the replicas last recover, and when each hears from the witness.
class LateWitnessAfterRestarts : public LateWitness, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, LateWitnessAfterRestarts, ::testing::Range(0, 25));

TEST_P(LateWitnessAfterRestarts, ExposesARollback) {
  roll_back(3, true, [this] { record_more_and_restart(GetParam()); });
  EXPECT_TRUE(lost().has_value());
}

TEST_F(LateWitness, ExposesARollbackThoughItHearsOneEdgeLate) {
  roll_back(3, true, [this] {
    world.cut_one_way(replicas[2], cluster.origins()[1]);
    world.at(world.now_ms() + 5000, [this] { world.heal(); });
  });
  EXPECT_TRUE(lost().has_value());
}

TEST_F(LateWitness, KnownIssueARollbackGoesUnnoticedIfOneEdgeHearsItLate) {
  roll_back(3, true, [this] {
    world.cut_one_way(cluster.origins()[1], replicas[2]);
    world.at(world.now_ms() + 5000, [this] { world.heal(); });
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lost().has_value()), "");
}

TEST_F(LateWitness, KnownIssueARollbackGoesUnnoticedIfTheOthersRecoveredWithoutOneOfItsDisks) {
  absent = replicas[2];
  roll_back(3, true, [this] {
    ASSERT_LT(world.run_until([this] { return cluster[home].control->ready(); }, 30'000), 30'000);
    cluster.start(replicas[2]);
    world.run_for(8000);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lost().has_value()), "");
}

/// Whether an origin that missed the lost writes is up meanwhile.
class LateWitnessAndOrigins : public LateWitness, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, LateWitnessAndOrigins, ::testing::Bool());

TEST_P(LateWitnessAndOrigins, ExposesARollbackThoughEachEdgeHasSinceRecoveredFromTheOthers) {
  roll_back(3, GetParam(), [this] {
    for (const node_id node : replicas) {
      cluster.kill(node);
      cluster.start(node);
      world.run_for(8000);
    }
  });
  EXPECT_TRUE(lost().has_value());
}

TEST_P(LateWitnessAndOrigins, RaisesNoAlarmForDisksThatWentBackOneAtATime) {
  restart_edges();  // so each disk has been relied on, but before it went back
  world.run_for(3000);
  std::map<node_id, disk_media::contents> earlier;
  for (const node_id node : replicas) {
    earlier[node] = cluster[node].media.stored;
  }
  ASSERT_TRUE(record(home, {5, 0, 0}));
  world.run_for(3000);
  const node_id witness = cluster.origins()[1];
  world.isolate({witness});
  cluster.kill(cluster.origins()[0]);
  if (GetParam()) {
    cluster.start(cluster.origins()[0]);
  }
  for (const node_id node : replicas) {
    cluster.kill(node);
    cluster[node].media.stored = earlier[node];
    cluster.start(node);
    world.run_for(8000);
  }
  world.heal();
  world.run_for(15'000);
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{1});
}

class LateWitnessAtAnyMoment : public LateWitness, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, LateWitnessAtAnyMoment, ::testing::Range(0, 3000, 50));

TEST_P(LateWitnessAtAnyMoment, ExposesARollback) {
  roll_back(3, true, [this] { world.run_for(GetParam()); });
  EXPECT_TRUE(lost().has_value());
}

TEST_F(LateWitness, RaisesNoAlarmHoweverOftenTheEdgesHaveRestarted) {
  roll_back(0, true, [this] { record_more_and_restart(20); });
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{90});
}

TEST_F(LateWitness, RaisesNoAlarmIfNoDiskWentBack) {
  roll_back(0, true, [this] { record_more_and_restart(); });
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{90});
}

TEST_F(LateWitness, RaisesNoAlarmForAMinorityThatHasGoneOnWriting) {
  roll_back(2, true, [this] { record_more_and_restart(); });
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{90});
}

TEST_F(LateWitness, RaisesNoAlarmForAMinority) {
  roll_back(2, false);
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{30});
}

TEST_F(LostDisks, KnownIssueARollbackThatNoOriginCouldWitnessGoesUnnoticed) {
  world.run_for(5000);
  std::map<node_id, disk_media::contents> earlier;
  for (const node_id node : replicas) {
    earlier[node] = cluster[node].media.stored;
  }
  confirm_at_three();
  for (const node_id node : replicas) {
    cluster[node].media.stored = earlier[node];
  }
  start_replicas();
  world.run_for(10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost(), 0), "");
}

TEST_F(LostDisks, AHandoverThatOnlyTheLedgersRememberIsTakenBackIntoTheMap) {
  ASSERT_TRUE(record(home, {5, 0, 0}));
  const std::uint64_t before = cluster.map().epoch();
  const auto drain = [&](node_id node) {
    cluster[node].wanted_state = cluster::draining;
    return world.run_until([&] { return sessions::handed_over(cluster.map(), node) && cluster.settled(); },
                           60'000) < 60'000;
  };
  ASSERT_TRUE(drain(replicas[1]));
  world.run_for(1000);
  cluster[replicas[1]].wanted_state = cluster::active;
  cluster.lose_maps_after(before);
  world.run_for(5000);
  EXPECT_TRUE(drain(replicas[2]));
  EXPECT_EQ(totals(home), counts{1});
}

TEST_F(LostDisks, CorruptionThatRunningEdgesFindIsReported) {
  ASSERT_TRUE(record(home, {4, 0, 0}));
  world.run_for(40'000);  // so that the match is only on the disks
  for (const node_id node : {replicas[0], replicas[1], replicas[2]}) {
    corrupt_records(node);
  }
  post(home, {5, 0, 0});
  world.run_for(10'000);
  EXPECT_EQ(lost(), 0);
}

TEST_F(LostDisks, CorruptionOfWhatRunningEdgesHaveInMemoryIsNoLoss) {
  ASSERT_TRUE(record(home, {4, 0, 0}));
  world.run_for(1000);
  for (const node_id node : replicas) {
    corrupt_records(node);
  }
  post(home, {5, 0, 0});
  world.run_for(10'000);
  ASSERT_TRUE(record(home, {5, 0, 0}));
  restart_edges();
  world.run_for(5000);
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{2});
}

TEST_F(LostDisks, HarmlessCorruptionThatEdgesFindAsTheyStartIsNoLoss) {
  ASSERT_TRUE(record(home, {4, 0, 0}));
  world.run_for(1000);
  kill_replicas();
  for (const node_id node : replicas) {
    cluster[node].media.damaged = cluster[node].media.salvaged_whole = true;
  }
  start_replicas();
  world.run_for(10'000);
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{1});
}

TEST_F(LostDisks, CorruptionThatABackupFindsIsMendedWithoutWaitingForAWrite) {
  ASSERT_TRUE(record(outsider(), {1, 0, 0}));
  world.run_for(5000);
  corrupt_records(replicas[0]);
  const auto copied =
      await<store::outcome>([&](const auto& done) { cluster[replicas[0]].control->copy_disk("copy", done); });
  EXPECT_EQ(copied.state, store::health::damaged);
  EXPECT_FALSE(cluster[replicas[0]].control->ready());
  world.run_for(5000);
  EXPECT_TRUE(cluster[replicas[0]].control->ready());
  EXPECT_FALSE(cluster[replicas[0]].media.stored.contains(store::damage_key));
  EXPECT_EQ(totals(outsider()), counts{1});
}

TEST_F(LostDisks, CorruptionOfOneDiskAfterAnotherIsNoLoss) {
  segment_number segment = 0;
  for (const node_id node : replicas) {
    corrupt_records(node);
    ASSERT_TRUE(record(outsider(), {++segment, 0, 0}));
    world.run_for(5000);
  }
  restart_edges();
  world.run_for(5000);
  ASSERT_EQ(lost(), std::nullopt);
  EXPECT_EQ(totals(outsider()), counts{segment});
}

TEST(LostDisksAndOldMaps, AnEmptiedEdgeThatFirstHearsOfAShardsFoundingIsNotTakenForIntact) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    sim_cluster cluster(seed, {.sites = 3, .few_shards = false});
    ASSERT_LT(cluster.world.run_until([&] { return cluster.settled(); }, 20'000), 20'000);
    for (const node_id node : cluster.edges()) {
      cluster.kill(node);
    }
    cluster[0].media.stored.clear();
    cluster.start(0, true);
    cluster.world.run_for(5000);
    EXPECT_FALSE(cluster[cluster.origins()[0]].origin->is_intact(0, 0));
  }
}

TEST(LostDisksAndOldMaps, AReplicaThatMissedAShardsFoundingIsNotTakenForALostDisk) {
  sim_cluster cluster(1, {.sites = 3, .few_shards = false});
  ASSERT_LT(cluster.world.run_until([&] { return cluster.settled(); }, 20'000), 20'000);
  cluster.kill(0);
  const node_id added = cluster.add_machine(1);
  cluster.world.run_for(8000);
  ASSERT_FALSE(cluster.map().shards().rbegin()->founding());
  cluster.kill(added);
  cluster[added].media.stored.clear();
  cluster.start(added);
  cluster.start(0);
  ASSERT_LT(cluster.world.run_until([&] { return cluster.settled(); }, 60'000), 60'000);
  EXPECT_EQ(cluster.map().emptied_epochs_size(), 0);
}

}  // namespace
}  // namespace touchline::testing
