#include "cluster/link_policy.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace touchline::cluster
