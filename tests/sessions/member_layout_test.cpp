#include "sessions/model/member_layout.h"

#include <gtest/gtest.h>

#include "sessions/replica/handover_planner.h"
#include "sessions/test_map.h"

namespace touchline::sessions {
namespace {

/// The part of all joins whose records the busiest machine keeps.
double busiest_share(const cluster::cluster_map& map, const member_layout& layout) {
  std::vector<int> kept(map.nodes_size());
  for (std::uint64_t index = 0; index < layout.size(); ++index) {
    for (const node_id replica : map.shards(static_cast<int>(layout.shard_at(index))).replicas()) {
      ++kept[replica];
    }
  }
  return std::ranges::max(kept) / static_cast<double>(layout.size());
}

TEST(MemberLayout, AThousandMachinesShareTheRecordsMoreEvenlyThan64ShardsCould) {
  cluster::cluster_map map = testing::test_map(40, 25);
  map.set_epoch(1);
  handover_planner().revise(map, 0);
  const auto shards = static_cast<std::uint32_t>(map.shards_size());
  EXPECT_LT(busiest_share(map, member_layout::for_new_match(shards)), busiest_share(map, {shards}) / 2);
}

TEST(MemberLayout, AMatchThatStatesNoMemberShardsKeepsItsRecordsWhereTheyWere) {
  EXPECT_EQ(member_layout::for_new_match(1024).member_shards, 0);
  EXPECT_EQ((member_layout{4000}.shard_at(64 + 3)), 187);
  EXPECT_EQ((member_layout{12}.shard_at(13)), 1);
  EXPECT_EQ(member_layout{}.or_present(12).size(), 12);
}

}  // namespace
}  // namespace touchline::sessions
