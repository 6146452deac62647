#include "cluster/revocations.h"

#include <gtest/gtest.h>

namespace touchline::cluster {
namespace {

revocation_result commit(cluster_map& map, member_id member, bool revoked) {
  const revocation_result result = set_revoked(map, member, revoked, map.epoch());
  map.set_epoch(map.epoch() + 1);
  return result;
}

TEST(Revocations, ALateRequestDoesNotUndoALaterOne) {
  cluster_map map;
  commit(map, 7, true);
  const std::uint64_t known = map.epoch();
  commit(map, 7, false);
  commit(map, 7, true);
  EXPECT_EQ(set_revoked(map, 7, false, known), revocation_result::superseded);
  EXPECT_EQ(set_revoked(map, 7, true, known), revocation_result::done);
  EXPECT_TRUE(is_revoked(map, 7));
  EXPECT_FALSE(is_revoked(map, 8));
}

TEST(Revocations, AFullListRefusesMoreAndForgetsOnlyThoseThatWereLifted) {
  cluster_map map;
  for (member_id member = 1; member <= max_revocations; ++member) {
    map.add_revocations()->set_member(2 * member);
  }
  EXPECT_EQ(commit(map, 5, true), revocation_result::list_full);
  commit(map, 100, false);
  EXPECT_EQ(commit(map, 5, true), revocation_result::done);
  EXPECT_TRUE(is_revoked(map, 5));
  for (member_id member = 1; member <= max_revocations; ++member) {
    EXPECT_EQ(is_revoked(map, 2 * member), member != 50);
  }
}

}  // namespace
}  // namespace touchline::cluster
