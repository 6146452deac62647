#include "origin/etcd/store_fence.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/stored_map.h"
#include "support/fake_etcd.h"
#include "support/fake_world.h"

namespace touchline::origin {
namespace {

TEST(StoreFence, ShutsOutOtherStoresAndEarlierProtocolsAndNeverFalls) {
  testing::fake_world world(1);
  testing::fake_etcd_data data;
  testing::fake_etcd root(world[0], data);
  const cluster::data_owner owner{"c", 0x10};
  std::string& stored = data.keys["c/store"].value;
  const auto follow = [&](const cluster::cluster_map& map) {
    store_fence fence(world[0], root, owner);
    fence.follow(map);
    world.run_for(100);
    EXPECT_FALSE(store_guard({"c", 0xf}).admits(stored));
    EXPECT_FALSE(store_guard({"c", 0x11}).admits(stored));
  };
  cluster::cluster_map upgraded;
  cluster::set_own_protocol(upgraded);
  const std::string of_0_6_0 = cluster::store_text(owner.store);
  for (const std::string& earlier : {of_0_6_0, of_0_6_0 + " 0000000000001fff"}) {
    stored = earlier;
    follow({});
    EXPECT_EQ(stored, earlier) << "until the map has been upgraded";
    EXPECT_TRUE(store_guard(owner).admits(stored));
    follow(upgraded);
    EXPECT_GT(stored, of_0_6_0 + " 0000000000002000") << "the bound of release 0.7.0";
    EXPECT_FALSE(store_guard(owner, rpc::protocol_number - 1).admits(stored));
    EXPECT_TRUE(store_guard(owner).admits(stored));
  }
  stored = fmt::format("{} {:016x}", of_0_6_0, cluster::requirement_of(rpc::protocol_number + 1));
  follow(upgraded);
  EXPECT_FALSE(store_guard(owner).admits(stored));
}

}  // namespace
}  // namespace touchline::origin
