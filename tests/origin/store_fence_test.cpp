#include "origin/etcd/store_fence.h"

#include <gtest/gtest.h>

#include "support/fake_etcd.h"
#include "support/fake_world.h"

namespace touchline::origin {
namespace {

TEST(StoreFence, ShutsOutOtherStoresAndReleasesBelowTheFloorAndNeverFalls) {
  testing::fake_world world(1);
  testing::fake_etcd_data data;
  testing::fake_etcd root(world[0], data);
  const cluster::data_owner owner{"c", 0x10};
  const std::string& stored = data.keys["c/store"].value = cluster::store_text(owner.store);
  const auto raise_to = [&](cluster::feature_set floor) {
    cluster::cluster_map map;
    map.set_feature_floor(floor);
    store_fence fence(world[0], root, owner);
    fence.follow(map);
    world.run_for(100);
    EXPECT_FALSE(store_guard({"c", 0xf}).admits(stored));
    EXPECT_FALSE(store_guard({"c", 0x11}).admits(stored));
  };
  raise_to(cluster::unstated_features);
  EXPECT_EQ(stored, cluster::store_text(owner.store)) << "which is what 0.6.0 requires";
  EXPECT_TRUE(store_guard(owner).admits(stored));
  raise_to(cluster::release_features);
  EXPECT_NE(stored, cluster::store_text(owner.store));
  EXPECT_TRUE(store_guard(owner).admits(stored));
  raise_to(cluster::keyless_features | cluster::bit_of(cluster::feature::count));
  raise_to(cluster::release_features);
  EXPECT_FALSE(store_guard(owner).admits(stored));
}

}  // namespace
}  // namespace touchline::origin
