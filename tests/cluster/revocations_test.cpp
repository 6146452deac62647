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

TEST(Revocations, AnOlderListUndoesNothingEvenOnceAFullListHasForgottenTheMember) {
  cluster_map map;
  for (member_id member = 1; member <= max_revocations; ++member) {
    map.add_revocations()->set_member(2 * member);
  }
  const revocation_list older = map.revocations();
  set_revoked(map, 100, false, 0, 1000);
  set_revoked(map, 102, false, 0, 2000);
  EXPECT_TRUE(merge_revocations(*map.mutable_revocations(), older, 9).empty());
  ASSERT_EQ(set_revoked(map, 5, true, 0, 3000), revocation_result::done);
  EXPECT_TRUE(merge_revocations(*map.mutable_revocations(), older, 9).empty());

  cluster_map restored;
  *restored.mutable_revocations() = older;
  merge_revocations(*restored.mutable_revocations(), map.revocations(), 9);
  EXPECT_FALSE(is_revoked(restored, 102));
  EXPECT_TRUE(is_revoked(restored, 5));
}

}  // namespace
}  // namespace touchline::cluster
