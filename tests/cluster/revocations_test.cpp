#include "cluster/revocations.h"

#include <gmock/gmock.h>

#include <numeric>

#include "cluster/saved_revocations.h"
#include "support/scratch_folder.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

const revocation_pages no_pages;

bool is_revoked(const cluster_map& map, member_id member) {
  return cluster::is_revoked(map, no_pages, member);
}

revocation_result set_revoked(cluster_map& map, member_id member, bool revoked, std::uint64_t follows,
                              millis now_ms = 0) {
  return cluster::set_revoked(map, no_pages, {&member, 1}, revoked, follows, now_ms);
}

std::vector<member_id> members_from(member_id first, int count) {
  std::vector<member_id> members(count);
  std::iota(members.begin(), members.end(), first);
  return members;
}

/// One store, whose only node saves what it learns.
struct store {
  explicit store(revocation_backup loaded = {}, const cluster_map& first = first_map())
      : view(0, first),
        saved(view, {std::move(loaded), [this](const revocation_backup& all) { on_disk = all; }}) {}

  static cluster_map first_map() {
    cluster_map map;
    map.set_epoch(1);
    map.add_nodes()->set_role(origin);
    return map;
  }
  revocation_result change(const std::vector<member_id>& members, bool revoked,
                           std::optional<std::uint64_t> follows = {}) {
    cluster_map next = view.map();
    const revocation_result result =
        cluster::set_revoked(next, view.pages(), members, revoked, follows.value_or(next.epoch()));
    next.set_epoch(next.epoch() + 1);
    EXPECT_TRUE(view.adopt(next));
    return result;
  }
  void make_page() {
    cluster_map next = view.map();
    move_to_page(next, view.map());
    next.set_epoch(next.epoch() + 1);
    EXPECT_TRUE(view.adopt(next)) << "it can make the page itself";
  }
  void put_back() {
    cluster_map next = view.map();
    next.set_epoch(next.epoch() + 1);
    saved.restore_into(next, 0);
    view.adopt(next);
  }
  [[nodiscard]] bool refuses(member_id member) const { return cluster::is_revoked(view, member); }

  revocation_backup on_disk;
  map_view view;
  saved_revocations saved;
};

TEST(Revocations, ALateRequestDoesNotUndoALaterOneInTheMapOrInAPage) {
  store live;
  live.change({7}, true);
  const std::uint64_t known = live.view.map().epoch();
  live.change({7}, false);
  live.change({7}, true);
  for (int pages = 0; pages < 2; ++pages) {
    EXPECT_EQ(live.change({6, 7}, false, known), revocation_result::superseded);
    EXPECT_EQ(live.change({7}, true, known), revocation_result::done);
    EXPECT_TRUE(live.refuses(7));
    EXPECT_FALSE(live.refuses(8));
    live.make_page();
  }
  EXPECT_EQ(live.change({7}, false), revocation_result::done);
  EXPECT_FALSE(live.refuses(7));
}

TEST(Revocations, AMillionAreHeldAndTheMapStaysSmall) {
  store live;
  for (member_id first = 1; first <= 1'000'000; first += max_page_entries) {
    ASSERT_EQ(live.change(members_from(first, max_page_entries), true), revocation_result::done);
    live.make_page();
  }
  live.change({500'000}, false);
  EXPECT_LT(live.view.map().ByteSizeLong(), 1000);
  EXPECT_EQ(live.on_disk.entries.size(), 1);
  const store restarted(live.on_disk, live.view.map());
  EXPECT_EQ(std::ranges::count_if(members_from(1, 1'000'001), std::bind_front(&store::refuses, &restarted)),
            999'999);
}

TEST(Revocations, SessionsBeyondAFullListAreListedToo) {
  store live;
  cluster_map next = live.view.map();
  next.set_epoch(2);
  for (int key = 0; key < max_revoked_sessions; ++key) {
    next.add_revoked_sessions()->set_key(key);
  }
  EXPECT_TRUE(add_revoked(next, revocation_of(1, {0, 1, 7})));
  EXPECT_FALSE(add_revoked(next, revocation_of(1, {0, 1, 7})));
  live.view.adopt(next);
  live.make_page();
  EXPECT_TRUE(cluster::is_revoked(live.view, revocation_of(1, {0, 1, 7})));
  EXPECT_FALSE(cluster::is_revoked(live.view, revocation_of(1, {0, 1, 8})));
}

TEST(Revocations, AFullMapTakesNoMoreMembersButCanChangeThoseThatItHas) {
  store live;
  ASSERT_EQ(live.change(members_from(1, max_map_entries), true), revocation_result::done);
  EXPECT_EQ(live.change({5, 100'000}, false), revocation_result::map_full);
  EXPECT_TRUE(live.refuses(5));
  EXPECT_EQ(live.change({5}, false), revocation_result::done);
  live.make_page();
  EXPECT_EQ(live.change({100'000}, true), revocation_result::done);
  EXPECT_FALSE(live.refuses(5));
  EXPECT_TRUE(live.refuses(max_map_entries));
}

TEST(Revocations, AChangeThatIsMadeWithAPageStaysInTheMap) {
  store live;
  live.change({1, 2}, true);
  cluster_map next = live.view.map();
  set_revoked(next, 2, false, next.epoch());
  move_to_page(next, live.view.map());
  next.set_epoch(next.epoch() + 1);
  ASSERT_TRUE(live.view.adopt(next));
  EXPECT_TRUE(live.refuses(1));
  EXPECT_FALSE(live.refuses(2));
}

TEST(Revocations, AMapWaitsForItsPages) {
  store live;
  for (const member_id member : {1, 2}) {
    live.change({member}, true);
    live.make_page();
  }
  store returned;
  EXPECT_FALSE(returned.view.adopt(live.view.map()));
  const std::vector<page_id> awaited = returned.view.awaited_pages();
  ASSERT_EQ(awaited.size(), 2);
  for (const page_id id : awaited) {
    EXPECT_EQ(returned.view.map().epoch(), 1);
    returned.view.add_page(live.view.pages().find(id));
  }
  EXPECT_EQ(returned.view.map().epoch(), live.view.map().epoch());
  EXPECT_EQ(returned.on_disk.pages.size(), 2);
}

TEST(Revocations, ARestoreKeepsWhatChangedSinceTheBackupAndAnOlderListUndoesNothing) {
  store live;
  live.change({1, 2, 3}, true);
  const cluster_map backed_up = live.view.map();
  const revocation_list older = live.on_disk.entries;
  live.change({1}, false);
  live.change({4}, true);
  live.make_page();
  live.change({2}, false);
  live.change({5}, true);

  store restored(live.on_disk, backed_up);
  EXPECT_EQ(restored.saved.unlisted_pages().size(), 1);
  restored.saved.hear(1, older);
  restored.put_back();
  std::vector<member_id> refused = members_from(1, 6);
  std::erase_if(refused, [&](member_id member) { return !restored.refuses(member); });
  EXPECT_THAT(refused, ::testing::ElementsAre(3, 4, 5));
}

TEST(Revocations, AnotherStoresEpochsAndTimesHoldBackNoChange) {
  cluster_map far_ahead = store::first_map();
  far_ahead.set_epoch(900);
  set_revoked(far_ahead, 7, true, 900, 5'000'000);
  store former({}, far_ahead);
  former.make_page();
  store fresh(former.on_disk);
  EXPECT_TRUE(fresh.refuses(7));
  EXPECT_EQ(fresh.change({7}, false), revocation_result::done);
  EXPECT_FALSE(fresh.refuses(7));
}

TEST(Revocations, ANodeWithNoMapRefusesNobodyByItsPagesAlone) {
  store live;
  live.change({7}, true);
  live.make_page();
  live.change({7}, false);
  cluster_map roster = store::first_map();
  roster.clear_epoch();
  EXPECT_FALSE(store(live.on_disk, roster).refuses(7));
}

TEST(Revocations, AListThatAnEarlierReleaseSavedIsRead) {
  const testing::scratch_folder folder;
  cluster_map holder;
  set_revoked(holder, 7, true, 0);
  const std::string contents = holder.SerializeAsString();
  util::write_file(folder.path() / revocations_file, util::sha256(contents) + contents);
  EXPECT_TRUE(store(revocations_in(folder.path(), "cluster").value()).saved.unlisted().at(0).member() == 7);
}

TEST(Revocations, AListWithADamagedPageIsNotWhole) {
  store live;
  live.change({7}, true);
  live.make_page();
  const testing::scratch_folder folder;
  write_revocations(folder.path() / revocations_file, {live.on_disk.entries});
  const auto& [id, bytes] = *live.on_disk.pages.begin();
  const std::filesystem::path page = folder.path() / "revocation-pages" / page_name(id);
  std::filesystem::create_directory(page.parent_path());
  util::write_file(page, *bytes);
  util::write_file(page.string() + ".draft", "cut short");
  EXPECT_EQ(revocations_at(folder.path()).value().pages.size(), 1);
  util::write_file(page, *bytes + "damage");
  EXPECT_FALSE(revocations_at(folder.path()));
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

TEST_F(RestoredMap, AwaitsANodeUntilItsPagesHaveBeenFetched) {
  store later;
  later.change({7}, true);
  later.make_page();
  const auto& named = later.view.map().revocation_pages();
  saved.hear(1, {});
  saved.hear(2, {});
  saved.hear(3, {}, named);
  run_for(1000);
  EXPECT_THAT(map.awaited_revocations(), ::testing::ElementsAre(3));
  const page_offer offer = view.take_offer().value();
  EXPECT_EQ(offer.by, 3);
  view.add_page(later.view.pages().find(offer.pages.at(0)));
  saved.hear(3, {}, named);
  run_for(500);
  EXPECT_THAT(map.awaited_revocations(), ::testing::IsEmpty());
}

TEST_F(RestoredMap, AdmitsNobodyUntilAllOfAWholeListIsInIt) {
  cluster_map later;
  for (member_id member = 1; member <= 500; ++member) {
    set_revoked(later, member, true, 0, 1000);
  }
  saved.hear(1, {});
  saved.hear(2, {});
  saved.hear(3, later.revocations(), {}, list_whole);
  run_for(60'000);
  EXPECT_EQ(map.doubted_before_epoch(), 2);
  saved.hear(3, {}, {}, list_whole);
  EXPECT_TRUE(saved.restore_into(map, now_ms));
  EXPECT_EQ(listless_before_epoch(map), 0);
}

TEST_F(RestoredMap, TakesAWaiverOnlyOnceNoNodeCanBringAWholeList) {
  saved.hear(1, {}, {}, list_waived);
  saved.hear(2, {});
  run_for(1000);
  EXPECT_EQ(map.doubted_before_epoch(), 2);
  saved.hear(3, {}, {}, list_whole);
  run_for(500);
  EXPECT_EQ(listless_before_epoch(map), 0);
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
