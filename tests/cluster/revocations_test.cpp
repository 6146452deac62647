#include "cluster/revocations.h"

#include <gmock/gmock.h>

#include "cluster/saved_revocations.h"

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

cluster_map full_map(member_id first_member, bool lifted = false) {
  cluster_map map;
  map.set_epoch(1);
  map.add_nodes()->set_role(origin);
  for (member_id member = first_member; member < first_member + max_revocations; ++member) {
    revocation& entry = *map.add_revocations();
    entry.set_member(member);
    entry.set_lifted(lifted);
    entry.set_epoch(1);
  }
  return map;
}

TEST(Revocations, ARestoreKeepsWhatChangedInAFullList) {
  cluster_map backed_up = full_map(100);
  cluster_map later = backed_up;
  commit(later, 100, false);
  ASSERT_EQ(commit(later, 5, true), revocation_result::done);
  map_view view{0, backed_up};
  saved_revocations(view, {later.revocations()}).restore_into(backed_up, 0);
  EXPECT_TRUE(is_revoked(backed_up, 5));
  EXPECT_FALSE(is_revoked(backed_up, 100));
}

TEST(Revocations, AMergeDropsNoneForLackOfRoom) {
  cluster_map map = full_map(100);
  merge_revocations(*map.mutable_revocations(), full_map(3000).revocations(), 1);
  for (member_id member = 100; member < 3000 + max_revocations; ++member) {
    ASSERT_TRUE(is_revoked(map, member)) << member;
  }
  EXPECT_EQ(commit(map, 5, true), revocation_result::list_full);
}

TEST(Revocations, ALiftedEntryThatTheMapHasDroppedStillCorrectsAnOldMapOrNode) {
  cluster_map map = full_map(100, true);
  revocation_list on_disk;
  map_view view{0, map};
  saved_revocations saved(view, {.save = [&](const revocation_list& list) { on_disk = list; }});
  commit(map, 5, true);
  cluster_map old_map = map;
  commit(map, 5, false);
  view.adopt(map);
  for (revocation& entry : *map.mutable_revocations()) {  // as if all the others had been lifted since
    entry.set_epoch(entry.member() == 5 ? 0 : 1);
  }
  commit(map, 6, false);
  view.adopt(map);
  ASSERT_EQ(map.revocations_size(), max_revocations);
  ASSERT_EQ(map.revocations(0).member(), 6);
  EXPECT_FALSE(saved.restore_into(map, 0));

  map_view returned_view{0, map};
  const saved_revocations returned(returned_view, {old_map.revocations()});
  ASSERT_EQ(returned.unlisted().size(), 1);
  saved.hear(1, returned.unlisted());
  cluster_map next = map;
  next.set_epoch(next.epoch() + 1);
  saved.restore_into(next, 0);
  EXPECT_FALSE(is_revoked(next, 5));
  returned_view.adopt(next);
  EXPECT_TRUE(returned.unlisted().empty());

  map_view restored_view{0, old_map};
  saved_revocations(restored_view, {on_disk}).restore_into(old_map, 0);
  EXPECT_FALSE(is_revoked(old_map, 5));

  commit(map, 5, true);  // with no cluster time
  saved.restore_into(map, 0);
  EXPECT_TRUE(is_revoked(map, 5));
}

/// As release 0.4.0 wrote it, with no date.
void add_undated(cluster_map& map, member_id member, bool revoked, std::uint64_t epoch) {
  revocation& entry = *map.add_revocations();
  entry.set_member(member);
  entry.set_lifted(!revoked);
  entry.set_epoch(epoch);
}

TEST(Revocations, UndatedOnesKeepTheirOrderFromListToList) {
  cluster_map backed_up;
  add_undated(backed_up, 1, false, 4);
  add_undated(backed_up, 2, true, 5);
  cluster_map later;
  add_undated(later, 1, true, 6);
  add_undated(later, 2, false, 7);
  revocation_list saved;
  merge_revocations(saved, later.revocations(), 0);

  cluster_map restored = backed_up;
  merge_revocations(*restored.mutable_revocations(), saved, 3);
  EXPECT_TRUE(is_revoked(restored, 1));
  EXPECT_FALSE(is_revoked(restored, 2));
  EXPECT_TRUE(merge_revocations(*restored.mutable_revocations(), backed_up.revocations(), 4).empty());
  EXPECT_TRUE(merge_revocations(*restored.mutable_revocations(), saved, 4).empty());

  ASSERT_EQ(set_revoked(later, 1, false, 7), revocation_result::done);
  EXPECT_TRUE(merge_revocations(*later.mutable_revocations(), saved, 9).empty());
}

/// Node 0 is this origin, and 1 to 3 keep the one shard.
class RestoredMap : public ::testing::Test {
 protected:
  static cluster_map restored() {
    cluster_map made;
    made.set_epoch(1);
    made.add_sites();
    made.add_nodes()->set_role(origin);
    shard_entry& shard = *made.add_shards();
    for (const node_id edge : {1, 2, 3}) {
      made.add_nodes();
      shard.add_replicas(edge);
    }
    made.add_nodes()->set_state(removed);
    await_revocations(made);
    return made;
  }
  void run_for(millis duration_ms) {
    for (const millis until_ms = now_ms + duration_ms; now_ms < until_ms; now_ms += 500) {
      saved.restore_into(map, now_ms);
    }
  }

  cluster_map map = restored();
  map_view view{0, map};
  saved_revocations saved{view, {}};
  millis now_ms = 1'000'000;
};

TEST_F(RestoredMap, AwaitsEachNodeUntilItHasAllOfThatNodesEntries) {
  cluster_map later;
  for (member_id member = 1; member <= 500; ++member) {
    set_revoked(later, member, true, 0, 1000);
  }
  saved.hear(1, {});
  saved.hear(2, {});
  saved.hear(3, later.revocations());
  run_for(1000);
  EXPECT_THAT(map.awaited_revocations(), ::testing::ElementsAre(3)) << "a full report may not be all";
  later.clear_revocations();
  set_revoked(later, 501, true, 0, 1000);
  saved.hear(3, later.revocations());
  EXPECT_TRUE(saved.restore_into(map, now_ms));
  EXPECT_THAT(map.awaited_revocations(), ::testing::IsEmpty());
  EXPECT_EQ(map.revocations_size(), 501);
}

TEST_F(RestoredMap, GivesUpOnANodeOnlyAfterItHasKeptMembersOutFor20Seconds) {
  saved.hear(1, {});
  run_for(600'000);
  EXPECT_THAT(map.awaited_revocations(), ::testing::ElementsAre(2, 3));
  saved.hear(2, {});
  run_for(19'000);
  EXPECT_THAT(map.awaited_revocations(), ::testing::ElementsAre(3));
  run_for(2000);
  EXPECT_THAT(map.awaited_revocations(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace touchline::cluster
