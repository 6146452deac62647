#include "origin/lost_matches.h"

#include "origin/three_origins.h"

namespace touchline::origin {
namespace {

TEST(Invariant, NoMatchIdIsGivenOutTwiceWhenEtcdGoesBack) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    three_origins cluster(seed);
    std::vector<testing::fake_etcd_data> copies;
    std::array<std::optional<lost_matches>, 3> guards;
    match_id given = three_origins::first_match;
    millis edges_heard_ms = 0;
    for (int turn = 0; turn < 8; ++turn) {
      copies.push_back(cluster.stored);
      if (cluster.world.chance(0.4)) {
        for (node_id id = 0; id < guards.size(); ++id) {
          guards.at(id).reset();
          cluster.kill(id);
        }
        cluster.world.run_for(1000);
        cluster.stored = copies[cluster.world.between(0, turn)];
        edges_heard_ms = cluster.world.now_ms() + cluster.world.between(0, 800);
        for (node_id id = 0; id < guards.size(); ++id) {
          cluster.start(id);
          guards.at(id).emplace(cluster.world[id], *cluster.machines.at(id).time, cluster.feed(id), [&] {
            return cluster.world.now_ms() >= edges_heard_ms ? std::optional(given) : std::nullopt;
          });
        }
      }
      const auto at = static_cast<node_id>(cluster.world.between(0, 2));
      const std::string name = fmt::format("match{}", turn);
      ASSERT_EQ(cluster.create(at, name).status, 201);
      ASSERT_EQ(cluster.feed(at).match(name)->id(), ++given);
    }
  }
}

TEST(LostMatches, AnOriginThatHasSeenEtcdGoBackIsNotFooledByOtherUsersWrites) {
  three_origins cluster;
  const testing::fake_etcd_data copy = cluster.stored;
  ASSERT_EQ(cluster.create(0, "lost").status, 201);
  cluster.stored = copy;
  cluster.world.run_for(1000);
  cluster.stored.at += 100;
  cluster.world.run_for(2000);
  EXPECT_FALSE(cluster.feed(0).current());
}

}  // namespace
}  // namespace touchline::origin
