// Particular histories of faults, played on the simulated cluster.
#include <ranges>

#include "sessions/sessions.pb.h"
#include "sessions/simulated_shard.h"

namespace touchline::testing {
namespace {

using NamedCase = simulated_shard;

TEST_F(NamedCase, AFrozenSiteWakesAfterItsViewersChangedPreferencesElsewhere) {
  const sessions::lease_id lease = at(home).attach(viewer, true);
  world.run_for(1500);  // it freezes with a round in flight, whose answers wait in its sockets
  world[home].pause();
  world.run_for(200);
  const preferences changed = change(replicas[1]).value();
  world.run_for(4000);
  EXPECT_EQ(leased(home, lease), std::nullopt);
  world[home].resume();
  EXPECT_EQ(leased(home, lease), std::nullopt);
  EXPECT_TRUE(await<bool>([&](const auto& done) { at(home).refresh(lease, done); }));
  EXPECT_EQ(leased(home, lease), changed);
}

TEST_F(NamedCase, AReceiptFromADeadSiteIsAcknowledgedAtTwoOthersAtOnce) {
  cluster.kill(home);
  int confirmed = 0;
  for (const node_id node : {replicas[1], outsider()}) {
    at(node).record(viewer, {{5, 1, 0}}, [&](const sessions::receipts_result& posted) {
      confirmed += posted.status == outcome::confirmed ? 1 : 0;
    });
  }
  EXPECT_EQ(totals(replicas[2]), (counts{0, 1}));
  EXPECT_EQ(confirmed, 2);
}

TEST_F(NamedCase, ASiteDiesBetweenItsFlushAndItsAnswer) {
  const std::uint64_t commits = cluster[home].media.commits;
  at(home).record(viewer, {{5, 0, 0}}, [](const auto&) { FAIL() << "it was to die first"; });
  world.run_until([&] { return cluster[home].media.commits > commits; }, 100);
  cluster.kill(home);
  EXPECT_TRUE(record(replicas[1], {5, 0, 0}));
  cluster.start(home);
  EXPECT_EQ(totals(home), counts{1});
}

TEST_F(NamedCase, AForgottenFlushCompletesNoWrite) {
  cut_off_last_two();
  cluster[replicas[2]].media.latency_ms = 2500;
  std::optional<bool> confirmed;
  at(home).record(viewer, {{5, 0, 0}}, [&](const sessions::receipts_result& posted) {
    confirmed = posted.status == outcome::confirmed;
  });
  world.run_for(200);
  cluster.kill(replicas[1]);
  cluster[replicas[1]].media.stored.clear();
  world.run_for(3000);
  EXPECT_EQ(confirmed, false);
}

TEST_F(NamedCase, TwoNeighbouringSitesDieTogether) {
  cut_off_last_two();
  const preferences changed = change(home).value();
  ASSERT_TRUE(record(home, {5, 0, 0}));
  cluster.kill(replicas[0]);
  cluster.kill(replicas[1]);
  world.heal();

  const sessions::lease_id lease = at(replicas[4]).attach(viewer, false);
  EXPECT_LE(world.run_until([&] { return leased(replicas[4], lease).has_value(); }, 1000), 90);
  EXPECT_EQ(leased(replicas[4], lease), changed);
  EXPECT_EQ(totals(replicas[3]), counts{1});

  // Repair never interrupts the lease, and two more may go after it.
  const auto repaired = [&] { return sessions::handed_over(cluster.map(), home) && cluster.settled(); };
  world.run_until([&] { return repaired() || !leased(replicas[4], lease); }, 45'000);
  ASSERT_TRUE(repaired());
  cluster.kill(replicas[2]);
  cluster.kill(replicas[4]);
  EXPECT_EQ(read(outsider()), changed);
  EXPECT_EQ(totals(outsider()), counts{1});
}

TEST_F(NamedCase, AMachineRestartsEmptyWhileASiteIsDown) {
  cut_off_last_two();
  const preferences changed = change(home).value();
  cluster.kill(replicas[0]);
  cluster.kill(replicas[1]);
  cluster[replicas[1]].media.stored.clear();
  world.heal();
  world.isolate({replicas[2]});
  cluster.start(replicas[1]);

  // The one copy that is left is out of reach, so there is no answer, rather than an old one.
  world.run_for(3000);
  EXPECT_FALSE(cluster[replicas[1]].control->ready());
  EXPECT_EQ(read(replicas[3]), std::nullopt);

  world.heal();
  EXPECT_LT(world.run_until([&] { return cluster[replicas[1]].control->ready(); }, 2000), 2000);
  cluster.kill(replicas[2]);
  EXPECT_EQ(read(replicas[3]), changed);
}

TEST_F(NamedCase, TheWholeClusterRestartsAndOneSiteStaysDown) {
  const preferences changed = change(home).value();
  ASSERT_TRUE(record(home, {5, 0, 0}));
  for (node_id id = 0; id < static_cast<node_id>(cluster.map().nodes_size()); ++id) {
    cluster.kill(id);
    if (id != home) {
      cluster.start(id, true);
    }
  }
  world.run_for(25'000);
  EXPECT_EQ(read(replicas[1]), changed);
  EXPECT_EQ(totals(cluster.origins()[0]), counts{1});
}

TEST_F(NamedCase, AnOldMapCannotReadPastAHandover) {
  const node_id stale = outsider();
  world.cut(cluster.origins(), {stale});
  cluster[stale].wanted_state = cluster::draining;
  for (const node_id leaving : {replicas[0], replicas[1], replicas[2]}) {
    cluster[leaving].wanted_state = cluster::draining;
  }
  world.run_until([&] { return cluster.map().shards(0).joint(); }, 15'000);
  world.run_until([&] { return !cluster.map().shards(0).joint(); }, 15'000);
  world.run_for(1000);
  const preferences changed = change(replicas[3]).value();
  EXPECT_EQ(read(stale), changed);
}

TEST_F(NamedCase, FullDisksConfirmNothingButStillGrantLeasesAndHeal) {
  const sessions::lease_id lease = at(home).attach(viewer, true);
  for (const node_id node : {replicas[0], replicas[1], replicas[2]}) {
    cluster[node].media.full = true;
  }
  EXPECT_FALSE(record(home, {5, 0, 0}));
  EXPECT_FALSE(record(home, {5, 0, 0}));  // already in memory, but still not on disk
  EXPECT_EQ(change(home), std::nullopt);
  EXPECT_GT(world.run_until([&] { return !leased(home, lease); }, 8000), 8000);

  cluster[home].media.full = false;
  world.run_for(1500);
  EXPECT_TRUE(record(home, {6, 0, 0}));
  EXPECT_EQ(totals(home), counts{2});
}

TEST_F(NamedCase, TheLogIsCompactedAndAnOldMatchLeavesMemoryButStaysReadable) {
  const sessions::lease_id lease = at(home).attach(viewer, true);
  std::vector<segment_number> confirmed;
  for (segment_number segment = 0; segment < 400; ++segment) {
    at(home).acknowledge(lease, {segment, 0, 0});
    world.run_for(segment_period_ms);
    at(home).take_confirmed(lease, confirmed);
    ASSERT_EQ(confirmed.size(), segment + 1);  // in time for the next segment
    ASSERT_LT(cluster[home].media.bytes(), 9000);
  }
  at(home).detach(lease);
  world.run_for(25'000);
  EXPECT_LT(cluster[home].media.bytes(), 400);

  restart_edges();
  EXPECT_EQ(totals(home), counts{400});
  const auto stretches = await<std::optional<sessions::stretch_table>>(
      [&](const auto& done) { cluster[cluster.origins()[0]].accounts().stretches_of(match, {}, done); });
  EXPECT_EQ(stretches, (sessions::stretch_table{{150}, {150}, {100}}));
}

TEST_F(NamedCase, ASeasonOfOldMatchesStaysReadableAndOutOfTheBroadcasts) {
  constexpr match_id season = 100;
  for (match_id old = 1; old <= season; ++old) {
    at(home).record({.session = {old % 2, 1, 2}, .match = old}, {{5, 1, 0}}, [](const auto&) {});
  }
  world.run_for(30'000);
  const auto all_readable = [&](node_id node) {
    return std::ranges::all_of(std::views::iota(match_id{1}, season + 2), [&](match_id old) {
      const auto found = cluster[node].accounts().totals_of(old);
      return found && found->by_sponsor == (old <= season ? counts{0, 1} : counts{}) &&
             world[node].wall_ms() - found->complete_as_of_ms < 5000;
    });
  };
  EXPECT_TRUE(all_readable(home));
  for (const node_id node : {cluster.origins()[0], cluster.origins()[1], home}) {
    cluster.kill(node);
    cluster.start(node);
  }
  world.run_for(25'000);
  EXPECT_TRUE(all_readable(home));
  EXPECT_TRUE(all_readable(cluster.origins()[0]));

  std::size_t largest_broadcast = 0;
  cluster[home].hear = [&](node_id, std::string_view bytes) {
    sessions::wire::broadcast heard;
    ASSERT_TRUE(heard.ParseFromString(std::string(bytes)));
    if (world[home].wall_ms() - heard.totals().as_of_ms() < 5000) {  // the simulation also replays old ones
      largest_broadcast = std::max(largest_broadcast, bytes.size());
    }
  };
  world.run_for(2000);
  EXPECT_GT(largest_broadcast, 0);
  EXPECT_LT(largest_broadcast, 250);
}

TEST_F(NamedCase, AWipedReplicaCopiesALargeShardInPages) {
  for (std::uint64_t session = 0; session < 40'000; ++session) {
    at(home).acknowledge(at(home).attach({.session = {0, 0, world.random()}, .match = match}, true),
                         {1, 0, 0});
  }
  ASSERT_EQ(totals(home), counts{40'000});
  cluster.kill(home);
  cluster[home].media.stored.clear();
  std::size_t copied_bytes = 0;
  world.filter = [&](node_id, node_id to, rpc::channel, std::string_view bytes) {
    copied_bytes += to == home ? bytes.size() : 0;
    EXPECT_LT(to == home ? bytes.size() : 0, 300 << 10);
    return true;
  };
  cluster.start(home);
  EXPECT_LT(world.run_until([&] { return cluster[home].control->ready(); }, 5000), 5000);
  EXPECT_LT(copied_bytes, 2 * 40'000 * 18);  // about once, though four replicas have it
  world.filter = nullptr;
}

TEST(NamedCaseInSmallNetworks, TwoSitesReturnAfterRepairAndAsSoonAsTheyAreReadyTwoOthersDie) {
  for (const std::uint32_t sites : {5, 6}) {
    sim_cluster cluster(1, {.sites = sites, .machines = 2, .few_shards = false});
    cluster.world.run_for(5000);
    const std::vector<node_id> first{0, 1, 2, 3};
    std::ranges::for_each(first, [&](node_id id) { cluster.kill(id); });
    cluster.world.run_for(40'000);
    std::ranges::for_each(first, [&](node_id id) { cluster.start(id); });
    const auto ready = [&](node_id id) { return cluster[id].control->ready() && cluster.whole(); };
    ASSERT_LT(cluster.world.run_until([&] { return std::ranges::all_of(first, ready); }, 30'000), 30'000);

    std::ranges::for_each(std::array{4, 5, 6, 7}, [&](node_id id) { cluster.kill(id); });
    int confirmed = 0;
    for (shard_id shard = 0; shard < static_cast<shard_id>(cluster.map().shards_size()); ++shard) {
      cluster[0].edge->record({.session = {shard, 1, 2}, .match = match}, {{5, 0, 0}},
                              [&](const sessions::receipts_result& posted) {
                                confirmed += posted.status == outcome::confirmed ? 1 : 0;
                              });
    }
    cluster.world.run_for(2000);
    EXPECT_EQ(confirmed, cluster.map().shards_size()) << sites << " sites";
  }
}

}  // namespace
}  // namespace touchline::testing
