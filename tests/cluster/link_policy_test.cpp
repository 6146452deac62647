#include "cluster/link_policy.h"

#include <gtest/gtest.h>

#include "cluster/map_check.h"
#include "rpc/mesh.h"

namespace touchline::cluster {
namespace {

TEST(LinkPolicy, OnlyAnOriginSpeaksForAnOriginAndARemovedMachineIsShutOut) {
  cluster_map map;
  map.add_sites();
  map.add_nodes()->set_role(origin);
  map.add_nodes()->set_role(origin);
  map.add_nodes()->set_state(draining);
  map.add_nodes()->set_state(removed);
  const map_view view(0, map);
  const node_id unlisted = 4;
  for (const rpc::channel on : {rpc::channel::origin, rpc::channel::origin_bulk}) {
    EXPECT_TRUE(may_send(view, 1, on));
    EXPECT_FALSE(may_send(view, 2, on));
    EXPECT_FALSE(may_send(view, unlisted, on));
  }
  EXPECT_FALSE(may_send(view, 1, rpc::channel::placement));
  EXPECT_TRUE(is_admitted(view, 2));
  EXPECT_FALSE(is_admitted(view, 3));
  EXPECT_TRUE(is_admitted(view, unlisted));
}

TEST(LinkPolicy, AnEdgesFormerAddressIsShutOutUntilItMovesBack) {
  cluster_map map;
  map.add_sites();
  map.add_nodes()->set_role(origin);
  map.add_nodes()->set_role(edge);
  const auto move_both = [&](const std::string& address, const std::string& url) {
    cluster_map roster = map;
    for (node_entry& node : *roster.mutable_nodes()) {
      node.set_peer_address(address);
      node.set_public_url(url);
    }
    set_addresses(map, roster);
  };
  const auto is_former = [&](node_id peer, std::string_view address) {
    return is_former_address(map_view(0, map), peer, rpc::address_hash(address));
  };
  move_both("a:1", "http://a");
  move_both("a:1", "http://renamed");
  EXPECT_FALSE(is_former(1, "a:1"));
  move_both("b:1", "http://b");
  EXPECT_TRUE(is_former(1, "a:1"));
  EXPECT_FALSE(is_former(1, "b:1"));
  EXPECT_FALSE(is_former(1, "c:1")) << "a new host starts before it is added";
  EXPECT_FALSE(is_former_address(map_view(0, map), 1, 0)) << "an earlier release names no address";
  EXPECT_FALSE(is_former(0, "a:1"));
  EXPECT_FALSE(is_former(2, "a:1"));
  move_both("a:1", "http://a");
  EXPECT_FALSE(is_former(1, "a:1"));
  EXPECT_TRUE(is_former(1, "b:1"));
}

}  // namespace
}  // namespace touchline::cluster
