// A replica that is a quorum alone has no other to tell it that its map is old.
#include <gtest/gtest.h>

#include "sessions/sim_cluster.h"

namespace touchline::testing {
namespace {

bool recovers_with_an_unconfirmed_map(sim_cluster& cluster) {
  EXPECT_LT(cluster.world.run_until([&] { return cluster.settled(); }, 5000), 5000);
  const node_id edge = cluster.edges().front();
  cluster.kill(edge);
  cluster.without_maps = edge;
  cluster.start(edge);
  cluster.world.run_for(5000);
  return cluster[edge].control->ready();
}

TEST(SoleReplica, CountsOnlyOnceItsMapIsConfirmed) {
  sim_cluster cluster(1, {.sites = 1});
  EXPECT_FALSE(recovers_with_an_unconfirmed_map(cluster));
  cluster.without_maps.reset();
  EXPECT_LT(cluster.world.run_until([&] { return cluster.settled(); }, 5000), 5000);
}

TEST(SoleReplica, OneOfSeveralNeedsNoOrigin) {
  sim_cluster cluster(1, {.sites = 3});
  EXPECT_TRUE(recovers_with_an_unconfirmed_map(cluster));
}

}  // namespace
}  // namespace touchline::testing
