#include "backup/later_erasures.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/lasting_decisions.h"
#include "origin/etcd/store_locator.h"

namespace touchline::backup {
namespace {

/// The map once the origins have taken in the hosts' list, ten epochs after the backup.
cluster::cluster_map restored(const cluster::cluster_map& saved,
                              std::optional<cluster::revocation_backup> list,
                              std::optional<cluster::revocation_backup> operators_list = {},
                              bool ran_here = true, millis dated_ms = 0) {
  origin::stored_keys keys;
  keys[origin::map_key] = cluster::stored_form(saved);
  carry_erasures(keys, list, ran_here, dated_ms, std::move(operators_list));
  cluster::cluster_map map = map_in(keys);
  if (list) {
    cluster::merge_revocations(*map.mutable_revocations(), list->entries, map.epoch() + 1);
  }
  map.set_epoch(map.epoch() + 10);
  return map;
}

cluster::cluster_map restored_with_no_list() {
  cluster::cluster_map map;
  map.add_nodes()->set_role(cluster::origin);
  map.set_epoch(10);
  return restored(map, std::nullopt);
}

bool names_its_member(const cluster::cluster_map& map, std::uint32_t join_epoch) {
  session_id session{};
  session.join_epoch = join_epoch;
  return !cluster::is_erased(cluster::map_view(0, map), 7, 1, session);
}

TEST(later_erasures, a_restore_with_a_list_forgets_only_whom_an_earlier_one_with_none_forgot) {
  cluster::cluster_map map = restored_with_no_list();
  for (int round = 0; round < 3; ++round) {
    map = restored(map, cluster::revocation_backup{map.revocations()});
    EXPECT_FALSE(names_its_member(map, 10));
    EXPECT_TRUE(names_its_member(map, 15));
  }
}

TEST(later_erasures, the_operators_list_mends_an_attempt_that_had_none) {
  const cluster::cluster_map saved = restored_with_no_list();
  const cluster::revocation_backup list{restored(saved, std::nullopt).revocations()};
  EXPECT_TRUE(names_its_member(restored(saved, list, cluster::revocation_backup()), 15));
}

TEST(later_erasures, a_list_that_began_after_the_backup_brings_back_no_member) {
  const cluster::cluster_map saved = restored_with_no_list();
  const cluster::revocation_backup list{restored(saved, std::nullopt).revocations()};
  EXPECT_FALSE(names_its_member(restored(saved, list), 15));
}

TEST(later_erasures, the_list_of_an_empty_store_brings_back_no_member) {
  const cluster::cluster_map saved = restored_with_no_list();
  EXPECT_TRUE(names_its_member(restored(saved, cluster::revocation_backup()), 15));
  EXPECT_FALSE(names_its_member(restored(saved, cluster::revocation_backup(), {}, false), 15));
}

TEST(later_erasures, the_list_of_an_earlier_drill_brings_back_no_member) {
  cluster::cluster_map saved;
  saved.add_nodes()->set_role(cluster::origin);
  saved.set_epoch(10);
  const cluster::revocation_backup drill{
      restored(saved, std::nullopt, cluster::revocation_backup(), false, 1000).revocations()};
  EXPECT_TRUE(names_its_member(restored(saved, drill, {}, false, 1000), 5)) << "the same restore, repeated";
  EXPECT_FALSE(names_its_member(restored(saved, drill, {}, false, 2000), 5));
}

TEST(later_erasures, the_operators_list_mends_a_restore_of_a_later_backup_that_had_none) {
  const cluster::cluster_map saved = restored_with_no_list();
  const cluster::revocation_backup list{restored(saved, std::nullopt, {}, false, 2000).revocations()};
  EXPECT_TRUE(names_its_member(restored(saved, list, cluster::revocation_backup(), false, 1000), 15));
}

TEST(later_erasures, known_issue_the_list_of_a_drill_with_a_later_backup_passes_for_whole) {
  const cluster::cluster_map saved = restored_with_no_list();
  const cluster::revocation_backup drill{
      restored(saved, std::nullopt, cluster::revocation_backup(), false, 2000).revocations()};
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(names_its_member(restored(saved, drill, {}, false, 1000), 15)), "");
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
  map.set_epoch(11);
  EXPECT_TRUE(saved.restore_into(map, 0));
  view.adopt(map);
  session_id session{};
  session.join_epoch = 9;
  EXPECT_TRUE(cluster::is_erased(view, 7, 1, session));
  session.join_epoch = map.epoch();
  EXPECT_FALSE(cluster::is_erased(view, 7, 1, session));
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
