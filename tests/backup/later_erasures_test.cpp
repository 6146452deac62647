#include "backup/later_erasures.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/lasting_decisions.h"
#include "origin/etcd/store_locator.h"

namespace touchline::backup {
namespace {

constexpr member_id alice = 7;

cluster::cluster_map first_backup() {
  cluster::cluster_map map;
  map.add_nodes()->set_role(cluster::origin);
  map.mutable_nodes(0)->set_peer_address("home:1");
  map.set_epoch(10);
  return map;
}

/// What a restore finds on its one host.
struct host {
  std::optional<cluster::revocation_backup> original;  // of the store that was backed up
  cluster::revocation_backup others;
  operators_word word;
  std::string address = "home:1";
};

operators_word operators(cluster::revocation_backup list = {}) {
  return {.list = std::move(list), .is_current = true};
}

/// The map of the restored store, ten epochs on.
cluster::cluster_map restored(cluster::cluster_map map, const host& found) {
  later_erasures later({{origin::map_key, map.SerializeAsString()}}, found.word);
  later.add(found.others);
  if (found.original) {
    cluster::node_entry listed;
    listed.set_peer_address(found.address);
    later.add_original(listed, *found.original);
  }
  cluster::await_revocations(map);
  cluster::map_view view(0, map);
  cluster::saved_revocations saved(view, {.loaded = later.list(), .verdict = later.verdict()});
  map.set_epoch(map.epoch() + 1);
  saved.restore_into(map, 0);
  map.set_epoch(map.epoch() + 9);
  return map;
}

cluster::revocation_backup list_of(const cluster::cluster_map& map) {
  return {map.revocations()};
}

bool names_alice(const cluster::cluster_map& map, std::uint32_t join_epoch) {
  session_id session{};
  session.join_epoch = join_epoch;
  return !cluster::is_erased(cluster::map_view(0, map), alice, 1, session);
}

bool admits_members(const cluster::cluster_map& map) {
  return map.awaited_revocations().empty() && map.doubted_before_epoch() == 0;
}

cluster::cluster_map restored_with_no_list() {
  return restored(first_backup(), {.word = {.waives = true}});
}

TEST(later_erasures, with_no_list_nobody_is_named_and_nobody_joins_unless_the_operator_waives_it) {
  const cluster::cluster_map waiting = restored(first_backup(), {});
  EXPECT_FALSE(admits_members(waiting));
  EXPECT_FALSE(names_alice(waiting, 10));
  EXPECT_TRUE(admits_members(restored_with_no_list()));
  EXPECT_FALSE(names_alice(restored_with_no_list(), 10));
  EXPECT_TRUE(names_alice(restored_with_no_list(), 11));
}

TEST(later_erasures, a_restore_with_a_list_forgets_only_whom_an_earlier_one_with_none_forgot) {
  cluster::cluster_map map = restored_with_no_list();
  for (int round = 0; round < 3; ++round) {
    map = restored(map, {.original = list_of(map)});
    EXPECT_FALSE(names_alice(map, 10));
    EXPECT_TRUE(names_alice(map, 15));
  }
}

TEST(later_erasures, no_earlier_restore_on_a_host_changes_what_the_next_one_finds) {
  const cluster::cluster_map monday = restored_with_no_list();
  cluster::cluster_map tuesday = monday;
  tuesday.set_epoch(40);
  for (const cluster::cluster_map& tried : {first_backup(), monday, tuesday}) {
    for (const operators_word& word : {operators_word(), operators_word{.waives = true}, operators()}) {
      const cluster::revocation_backup drill = list_of(restored(tried, {.word = word}));
      const cluster::cluster_map without = restored(monday, {.others = drill});
      EXPECT_FALSE(names_alice(without, 15));
      EXPECT_FALSE(admits_members(without));
      for (const host& with : {host{.others = drill, .word = operators()}, host{list_of(monday), drill}}) {
        EXPECT_TRUE(names_alice(restored(monday, with), 15));
        EXPECT_TRUE(admits_members(restored(monday, with)));
      }
    }
  }
}

TEST(later_erasures, a_list_that_began_after_the_backup_brings_back_no_member) {
  const cluster::cluster_map next = restored_with_no_list();
  const operators_word begun = operators({.lost_before_epoch = cluster::listless_before_epoch(next)});
  EXPECT_FALSE(names_alice(restored(first_backup(), {.word = begun}), 10));
  EXPECT_TRUE(names_alice(restored(next, {.word = begun}), 15));
}

TEST(later_erasures, a_copy_of_the_operators_list_that_was_left_on_a_host_only_adds_its_entries) {
  const operators_word left{.list = {{cluster::next_entry({}, {}, 8, true, 5)}}};
  const cluster::cluster_map map = restored(first_backup(), {.word = left});
  EXPECT_FALSE(names_alice(map, 10));
  EXPECT_TRUE(cluster::is_revoked(map, {}, 8));
}

TEST(later_erasures, the_disk_of_a_node_that_had_left_before_the_backup_brings_back_no_member) {
  cluster::cluster_map moved = first_backup();
  moved.mutable_nodes(0)->add_former_addresses("spare:1 ");
  EXPECT_FALSE(names_alice(restored(moved, {.original = list_of(moved), .address = "spare:1"}), 10));
  EXPECT_TRUE(names_alice(restored(moved, {.original = list_of(moved), .address = "renamed:1"}), 10));
}

TEST(later_erasures, a_store_that_waited_for_a_list_cannot_vouch_for_itself) {
  const cluster::cluster_map waiting = restored(first_backup(), {});
  EXPECT_FALSE(admits_members(restored(waiting, {.original = list_of(waiting)})));
  EXPECT_TRUE(names_alice(restored(waiting, {.word = operators()}), 10));
}

/// A backup of 0.5.0, in which 5,000 members were revoked in turn.
cluster::cluster_map full(member_id first) {
  cluster::cluster_map map = first_backup();
  for (member_id member = first; member < first + 5000; ++member) {
    map.mutable_revocations()->MergeFrom(
        cluster::next_entry({}, {}, member, true, static_cast<millis>(member)));
  }
  return map;
}

/// As a later release keeps it.
cluster::revocation_backup paged(const cluster::cluster_map& map) {
  const std::string page = cluster::next_page_of(map);
  return {.pages = {{cluster::id_of_page(page), share(page)}}};
}

TEST(later_erasures, a_list_that_may_lack_a_page_lifts_nothing) {
  EXPECT_TRUE(cluster::is_revoked(restored(full(10), {paged(full(9000))}), {}, 10));
}

TEST(later_erasures, known_issue_whom_a_full_list_forgot_is_shut_out_again_once_that_list_has_pages) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster::is_revoked(restored(full(10), {paged(full(11))}), {}, 10)),
                          "");
}

TEST(later_erasures, a_member_whom_a_full_list_of_an_old_release_let_back_in_and_forgot_stays_in) {
  const cluster::cluster_map map = restored(full(10), {.original = list_of(full(11))});
  EXPECT_FALSE(cluster::is_revoked(map, {}, 10));
  EXPECT_TRUE(cluster::is_revoked(map, {}, 11));
  EXPECT_TRUE(cluster::is_revoked(map, {}, 5010));
  EXPECT_TRUE(cluster::is_revoked(restored(full(10), {.original = list_of(full(9))}), {}, 5009))
      << "an earlier list has never heard of that member";
  EXPECT_TRUE(cluster::is_revoked(restored(full(10), {.others = list_of(full(11))}), {}, 10))
      << "nor need another store's have";
}

TEST(later_erasures, known_issue_one_that_an_earlier_release_made_is_in_no_list) {
  const cluster::revocation_backup after_erasing_alice = list_of(first_backup());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(names_alice(restored(first_backup(), {after_erasing_alice}), 10)), "");
}

TEST(later_erasures, one_that_comes_back_in_a_page_spares_the_members_new_sessions) {
  cluster::cluster_map lost;
  cluster::merge_revocations(*lost.mutable_revocations(),
                             cluster::next_entry({}, {}, cluster::erasure_key(7), true, 5), 500);
  const std::string page = cluster::next_page_of(lost);
  cluster::cluster_map map;
  map.add_nodes()->set_role(cluster::origin);
  map.set_epoch(10);
  cluster::map_view view(0, map);
  cluster::saved_revocations saved(view, {.loaded = {.pages = {{cluster::id_of_page(page), share(page)}}}});
  cluster::take_pages(map, view.pages());
  map.set_epoch(11);
  EXPECT_TRUE(saved.restore_into(map, 0));
  view.adopt(map);
  session_id session{};
  session.join_epoch = 9;
  EXPECT_TRUE(cluster::is_erased(view, 7, 1, session));
  session.join_epoch = map.epoch();
  EXPECT_FALSE(cluster::is_erased(view, 7, 1, session));
}

/// A store's map at that epoch, which has listed the one erasure of alice since `listed`.
cluster::cluster_map erased_at(std::uint64_t listed, std::uint64_t epoch) {
  cluster::cluster_map map = first_backup();
  map.set_epoch(epoch);
  cluster::merge_revocations(*map.mutable_revocations(),
                             cluster::next_entry({}, {}, cluster::erasure_key(alice), true, 5), listed);
  return map;
}

/// Takes the view's pages into its next map, as an origin does, and perhaps makes one of the map's entries.
void advance(cluster::map_view& view, bool makes_page = false) {
  cluster::cluster_map next = view.map();
  cluster::take_pages(next, view.pages());
  next.set_epoch(next.epoch() + 1);
  if (makes_page) {
    cluster::move_to_page(next, view.map());
  }
  ASSERT_TRUE(view.adopt(next));
}

std::uint32_t first_named_epoch(const cluster::map_view& view) {
  session_id session{};
  while (session.join_epoch < 1000 && cluster::is_erased(view, alice, 1, session)) {
    ++session.join_epoch;
  }
  return session.join_epoch;
}

TEST(later_erasures, one_in_another_stores_page_covers_the_sessions_from_before_the_map_took_it) {
  for (const std::uint64_t elsewhere : {3, 500}) {
    cluster::map_view view(0, first_backup());
    view.add_page(share(cluster::next_page_of(erased_at(elsewhere, elsewhere))));
    EXPECT_GT(first_named_epoch(view), 10);
    advance(view);
    advance(view);
    EXPECT_EQ(first_named_epoch(view), 11) << elsewhere;
  }
}

TEST(later_erasures, one_that_the_backup_has_keeps_its_epoch_whatever_pages_repeat_it) {
  for (const std::uint64_t elsewhere : {3, 7, 500}) {
    for (const bool is_paged_first : {false, true}) {
      cluster::map_view view(0, erased_at(7, 10));
      advance(view, is_paged_first);
      view.add_page(share(cluster::next_page_of(erased_at(elsewhere, elsewhere))));
      advance(view);
      EXPECT_EQ(first_named_epoch(view), 7) << elsewhere;
      advance(view, !is_paged_first);
      EXPECT_EQ(first_named_epoch(view), 7) << elsewhere;
    }
  }
}

TEST(later_erasures, a_second_one_covers_the_sessions_since_the_first) {
  cluster::map_view view(0, erased_at(7, 10));
  view.add_page(share(cluster::next_page_of(erased_at(3, 3))));
  advance(view, true);
  cluster::cluster_map next = view.map();
  next.set_epoch(20);
  cluster::merge_revocations(*next.mutable_revocations(),
                             cluster::next_entry(next, view.pages(), cluster::erasure_key(alice), true, 6),
                             20);
  view.adopt(next);
  EXPECT_EQ(first_named_epoch(view), 20);
  advance(view, true);
  EXPECT_EQ(first_named_epoch(view), 20);
}

TEST(later_removals, one_holds_whatever_port_the_settings_give_the_edge) {
  const auto key_at = [](const char* address) {
    cluster::node_entry edge;
    edge.set_peer_address(address);
    return cluster::removal_key(edge);
  };
  EXPECT_EQ(key_at("a:7001"), key_at("a:7003"));
  EXPECT_NE(key_at("a:7001"), key_at("b:7001"));
}

}  // namespace
}  // namespace touchline::backup
