// Several viewer loops on one control half. The seeded simulation checks the promises with them too.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "model/ad_play.h"
#include "sessions/sessions.pb.h"
#include "sessions/sim_cluster.h"

namespace touchline::testing {
namespace {

class edge_of_loops {
 public:
  /// Its loops get their first viewers at different times, as they would.
  explicit edge_of_loops(std::uint32_t loops)
      : cluster(1, {.sites = 6, .keepalives = true, .loops = loops, .loops_apart = loops > 1}) {
    world.run_until([this] { return cluster.settled(); }, 5000);
    for (std::uint64_t index = 0; index < 60; ++index) {
      const session_claims session{.session = {0, 1, (index / 20 << 32) + 1000 + index}, .match = 1};
      viewers.emplace_back(session, store_of(session).attach(session, true));
      world.run_for(index % 20 == 19 ? 170 : 0);
    }
    world.run_for(3000);
  }

  sessions::loop_sessions& store_of(const session_claims& session) {
    return cluster[home].owner_of(session.session);
  }
  bool is_leased(std::size_t viewer) {
    const auto& [session, lease] = viewers[viewer];
    return store_of(session).leased(lease, world[home].now_ms()).has_value();
  }
  /// How many rounds each message from the home to one replica carried, of those that had any.
  std::vector<int> rounds_in_messages(millis for_ms) {
    std::vector<int> found;
    world.filter = [&](node_id from, node_id to, rpc::channel on, std::string_view bytes) {
      sessions::wire::envelope sent;
      if (from == home && to == other && on == rpc::channel::sessions &&
          sent.ParseFromString(std::string(bytes))) {
        const auto rounds =
            std::ranges::count_if(sent.requests(), [](const auto& each) { return each.merge().has_drawn(); });
        found.insert(found.end(), rounds > 0 ? 1 : 0, static_cast<int>(rounds));
      }
      return true;
    };
    world.run_for(for_ms);
    world.filter = nullptr;
    return found;
  }

  sim_cluster cluster;
  fake_world& world = cluster.world;
  const node_id home = cluster.map().shards(0).home();
  const node_id other = cluster.map().shards(0).replicas(1);
  std::vector<std::pair<session_claims, sessions::lease_id>> viewers;
};

TEST(ViewerLoops, SendTheirRoundsInOneEnvelope) {
  edge_of_loops edge(3);
  const std::vector<int> rounds = edge.rounds_in_messages(22'000);
  EXPECT_GE(rounds.size(), 9);
  EXPECT_LE(rounds.size(), 10);
  EXPECT_EQ(rounds, std::vector(rounds.size(), 3));
}

TEST(ViewerLoops, OneThatFreezesCostsTheOthersNoLease) {
  edge_of_loops edge(3);
  edge.cluster.thread_of(edge.home, 0).pause();
  for (int step = 0; step < 200; ++step) {
    edge.world.run_for(50);
    ASSERT_TRUE(edge.is_leased(20) && edge.is_leased(40));
  }
  EXPECT_FALSE(edge.is_leased(0));
  edge.cluster.thread_of(edge.home, 0).resume();
  EXPECT_LT(edge.world.run_until([&] { return edge.is_leased(0); }, 400), 400);
}

TEST(ViewerLoops, AWriteThatExpiredWhileTheControlLoopWasFrozenIsNotSent) {
  edge_of_loops edge(3);
  const session_claims& session = edge.viewers[20].first;
  std::optional<sessions::ads_status> status;
  edge.world[edge.home].pause();
  edge.store_of(session).settle_ads(session, {.break_number = 1}, {},
                                    [&](const sessions::ads_result& result) { status = result.status; });
  edge.world.run_for(5000);
  EXPECT_FALSE(edge.is_leased(20));
  edge.world[edge.home].resume();
  edge.world.run_for(1000);
  EXPECT_EQ(status, sessions::ads_status::no_quorum);
  EXPECT_TRUE(edge.is_leased(20));
  edge.world.run_for(3000);
  EXPECT_EQ(edge.store_of(session).balloted_serial(edge.viewers[20].second), 0);
}

TEST(ViewerLoops, AReceiptThatIsPostedElsewhereRidesInTheRoundOfItsOwnLoop) {
  edge_of_loops edge(3);
  std::size_t written_alone = 0;
  edge.world.filter = [&](node_id from, node_id, rpc::channel on, std::string_view bytes) {
    sessions::wire::envelope sent;
    if (from == edge.other && on == rpc::channel::sessions && sent.ParseFromString(std::string(bytes))) {
      written_alone += std::ranges::count_if(sent.requests(),
                                             [](const auto& each) { return each.merge().from_viewers(); });
    }
    return true;
  };
  std::size_t confirmed = 0;
  for (const auto& [session, lease] : edge.viewers) {
    edge.cluster[edge.other].edge->record(session, {{5, 0, 0}}, [&](const sessions::receipts_result& result) {
      confirmed += result.status == sessions::outcome::confirmed ? 1 : 0;
    });
  }
  edge.world.run_for(2000);
  EXPECT_EQ(confirmed, edge.viewers.size());
  EXPECT_EQ(written_alone, 0);
}

/// With all five replicas, one of two claims has the votes of three. With four, they can tie.
TEST(ViewerLoops, AtTwoEdgesNeverBothLeaveABeaconAndBothTakeItOnlyIfAReplicaIsSilent) {
  edge_of_loops edge(1);
  edge.world.network.jitter_ms = 40;
  const auto repeats = [&edge](std::size_t from, std::size_t to) {
    int repeated = 0;
    for (const auto& [session, lease] : std::span(edge.viewers).subspan(from, to - from)) {
      const ad_play play{.first = 5, .length = {.slots = 8}};
      edge.store_of(session).note_delivery(session.match, session.session, play.receipt_for(5));
      edge.world.run_for(2000);
      std::size_t taken = 0;
      for (const node_id at : {edge.home, edge.other}) {
        edge.cluster[at].edge->take_ad_events(session.match, session.session, {5, 12},
                                              [&taken](const auto& events) { taken += events.size(); });
      }
      edge.world.run_for(3000);
      EXPECT_GE(taken, 1);
      repeated += taken > 1 ? 1 : 0;
    }
    return repeated;
  };
  EXPECT_EQ(repeats(0, 30), 0);
  edge.world.cut({edge.cluster.map().shards(0).replicas(4)}, {edge.home, edge.other});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats(30, 60), 0), "");
}

/// The first may have shown the house's ads without a ballot, so the second must give it notice.
TEST(ViewerLoops, TwoThatServeOneSessionAreTwoReadersOfItsAds) {
  edge_of_loops edge(3);
  const session_claims& session = edge.viewers[0].first;
  edge.cluster[edge.home].loops[0]->read_ads(session, {.break_number = 1}, [](const auto&) {});
  edge.world.run_for(500);
  ad_decision stood;
  edge.cluster[edge.home].loops[1]->settle_ads(session, {.break_number = 1}, {.ads = "some"},
                                               [&](const auto& result) { stood = result.decision; });
  edge.world.run_for(1000);
  EXPECT_GT(stood.decided_ms, true_wall_offset_ms + edge.world.now_ms());
}

}  // namespace
}  // namespace touchline::testing
