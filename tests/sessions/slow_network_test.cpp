// The session store when everything is slow, as behind a full queue or on starved hosts.
#include "sessions/sessions.pb.h"
#include "sessions/simulated_shard.h"

namespace touchline::testing {
namespace {

class SlowNetwork : public simulated_shard {
 protected:
  /// One viewer at home acknowledges a segment a period. Returns how many messages the home sent.
  std::uint64_t watch(int segments) {
    const std::uint64_t before = world[home].messages_sent;
    for (int left = segments; left > 0; --left) {
      at(home).acknowledge(lease, {next++, 0, 0});
      world.run_for(2000);
      at(home).take_confirmed(lease, confirmed);
    }
    return world[home].messages_sent - before;
  }
  millis totals_age_ms() {
    const auto found = cluster[home].accounts().totals_of(match);
    return world[home].wall_ms() - (found ? found->complete_as_of_ms : 0);
  }
  void SetUp() override {
    simulated_shard::SetUp();
    lease = at(home).attach(viewer, true);
  }

  sessions::lease_id lease = 0;
  segment_number next = 0;
  std::vector<segment_number> confirmed;
};

TEST_F(SlowNetwork, ARoundTripOfOverASecondStillConfirmsAndCountsAndAddsLittleTraffic) {
  const std::uint64_t usual = watch(20);
  world.network.delay_ms = 600;
  const std::uint64_t slow = watch(20);
  EXPECT_GE(confirmed.size(), 30);
  EXPECT_LT(totals_age_ms(), 10'000);
  EXPECT_LT(slow, 2 * usual);
}

TEST_F(SlowNetwork, LeasesHoldAndTotalsStayFreshThroughAFullQueue) {
  world.network.delay_ms = 100;
  world.network.jitter_ms = 250;  // as when TCP repeats a packet
  for (int period = 0; period < 30; ++period) {
    watch(1);
    EXPECT_TRUE(leased(home, lease));
    EXPECT_LT(totals_age_ms(), period < 2 ? world[home].wall_ms() + 1 : 5000);
  }
}

TEST_F(SlowNetwork, AViewerWhoseLeaseHasLapsedAddsNoRoundToThoseOnTheirWay) {
  world.network.delay_ms = 2000;
  world.run_for(4000);
  ASSERT_FALSE(leased(home, lease));
  int rounds = 0;
  world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view bytes) {
    sessions::wire::envelope sent;
    sent.ParseFromString(std::string(bytes));
    for (const sessions::wire::request& request : sent.requests()) {
      rounds += from == home && to == replicas[1] && request.has_merge() ? 1 : 0;
    }
    return true;
  };
  for (int tick = 0; tick < 100; ++tick) {
    at(home).refresh(lease, [](bool /*renewed*/) {});
    world.run_for(100);
  }
  EXPECT_LE(rounds, 5);  // the renewals of ten seconds
}

TEST_F(SlowNetwork, DisksThatTakeSecondsStillConfirmAndCount) {
  for (const node_id replica : replicas) {
    cluster[replica].media.latency_ms = 2500;
  }
  watch(30);
  EXPECT_GE(confirmed.size(), 25);
  EXPECT_LT(totals_age_ms(), 15'000);
}

/// Whether an earlier receipt has made the lease cover the next one.
class ALateFlush : public SlowNetwork, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, ALateFlush, ::testing::Bool());

/// The second replica flushes, is wiped, and recovers from three that the write has yet to reach.
TEST_P(ALateFlush, CompletesNoWriteThatAReplicaHasSinceForgotten) {
  if (GetParam()) {
    at(home).acknowledge(lease, {4, 0, 0});
    ASSERT_LT(world.run_until([&] { return !take_confirmed(home, lease).empty(); }, 4000), 4000);
  }
  world.network.distance_ms = [this](node_id from, node_id to) {
    return from == home && to == replicas[2] ? 3000 : 0;
  };
  world.cut({home}, {replicas[3], replicas[4]});
  ASSERT_TRUE(leased(home, lease));
  at(home).acknowledge(lease, {5, 0, 0});
  world.run_for(800);
  cluster.kill(replicas[1]);
  cluster[replicas[1]].media.stored.clear();
  world.cut_one_way(replicas[1], home);
  cluster.start(replicas[1]);
  ASSERT_LT(world.run_until([&] { return cluster[replicas[1]].control->ready(); }, 2000), 2000);
  world.heal();
  // Only further copies of the receipt are lost. A roll call may share its envelope with any other round.
  sessions::node_set called;
  world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view bytes) {
    sessions::wire::envelope sent;
    if (from != home || to == home || !sent.ParseFromString(std::string(bytes))) {
      return true;
    }
    if (std::ranges::any_of(sent.requests(), [](const auto& each) { return each.merge().from_viewers(); })) {
      return false;
    }
    if (std::ranges::any_of(sent.requests(), [this](const auto& each) {
          return each.has_roll_call() && each.shard() == viewer.session.shard;
        })) {
      sessions::include(called, to);
    }
    return true;
  };
  world.run_for(8000);
  EXPECT_TRUE(take_confirmed(home, lease).empty()) << "a forgotten flush counted";
  if (GetParam()) {
    EXPECT_TRUE(sessions::holds(called, replicas[1]) && sessions::holds(called, replicas[2]))
        << "the history no longer reaches a roll call";
  }
}

/// Whether the second replica restarts between its own flush and the third's.
class ALateFlushThroughGateways : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(, ALateFlushThroughGateways, ::testing::Bool());

TEST_P(ALateFlushThroughGateways, CompletesAWriteOnlyIfNoReplicaHasRestarted) {
  sim_cluster cluster(1, {.sites = 12, .machines = 3, .gateways = true});
  fake_world& world = cluster.world;
  ASSERT_LT(world.run_until([&] { return cluster.settled(); }, 20'000), 20'000);
  const sessions::node_set replicas = sessions::members_of(cluster.map().shards(0));
  const node_id writer = *std::ranges::find_if(cluster.edges(), [&](node_id edge) {
    return cluster.map().nodes(static_cast<int>(edge)).site() !=
               cluster.map().nodes(static_cast<int>(replicas[1])).site() &&
           std::ranges::none_of(cluster.map().shards(), [&](const auto& shard) {
             return sessions::is_member(shard, edge) && sessions::is_member(shard, replicas[1]);
           });
  });
  cluster[replicas[2]].media.latency_ms = 2500;
  cluster[replicas[3]].media.full = cluster[replicas[4]].media.full = true;
  bool flushed = false;
  bool called = false;
  const auto is_writers = [writer](const auto& each) {
    return each.shard() == 0 && !each.callers().empty() && each.callers(0) == writer;
  };
  world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view bytes) {
    sessions::wire::envelope sent;
    sent.ParseFromString(std::string(bytes));
    for (const sessions::wire::reply& each : sent.replies()) {
      flushed |= from == replicas[1] && is_writers(each) && each.stored();
    }
    for (const sessions::wire::request& each : sent.requests()) {
      called |= to == replicas[1] && is_writers(each) && each.has_roll_call();
    }
    return true;
  };
  sessions::loop_sessions& edge = *cluster[writer].edge;
  const sessions::lease_id lease = edge.attach({.session = {0, 1, 2}, .match = match}, true);
  edge.acknowledge(lease, {5, 0, 0});
  ASSERT_LT(world.run_until([&] { return flushed; }, 4000), 4000);
  world.run_for(200);
  if (GetParam()) {
    cluster.kill(replicas[1]);
    cluster[replicas[1]].media.stored.clear();
    cluster.start(replicas[1]);
  }
  world.run_for(8000);
  std::vector<segment_number> confirmed;
  edge.take_confirmed(lease, confirmed);
  EXPECT_TRUE(called);
  EXPECT_EQ(confirmed.empty(), GetParam());
}

}  // namespace
}  // namespace touchline::testing
