#include <gmock/gmock.h>

#include "backup/store_contents.h"

namespace touchline::backup {
namespace {

using ::testing::ElementsAre;

TEST(copy_groups, hold_each_edge_once_and_never_two_of_one_shard) {
  cluster::cluster_map map;
  for (int node = 0; node < 9; ++node) {
    map.add_nodes()->set_role(node == 0 ? cluster::origin : cluster::edge);
  }
  map.mutable_nodes(8)->set_state(cluster::removed);
  cluster::shard_entry& moving = *map.add_shards();
  moving.add_replicas(1);
  moving.add_replicas(2);
  moving.add_successors(3);
  cluster::shard_entry& settled = *map.add_shards();
  settled.add_replicas(1);
  settled.add_replicas(4);
  EXPECT_THAT(copy_groups(map, 3), ElementsAre(ElementsAre(1, 5, 6), ElementsAre(2, 4, 7), ElementsAre(3)));
}

}  // namespace
}  // namespace touchline::backup
