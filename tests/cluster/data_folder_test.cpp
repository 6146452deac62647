#include "cluster/data_folder.h"

#include <gtest/gtest.h>

#include "cluster/store_follower.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

namespace fs = std::filesystem;

class data_folder : public ::testing::Test {
 protected:
  void write(const std::string& text) const { util::write_file(dir / "ledger.db", text); }
  [[nodiscard]] std::string read() const {
    return fs::exists(dir / "ledger.db") ? util::read_file(dir / "ledger.db") : "nothing";
  }
  [[nodiscard]] int copies_kept() const {
    return static_cast<int>(
        std::ranges::count_if(fs::recursive_directory_iterator(dir),
                              [](const auto& file) { return file.path().filename() == "ledger.db"; }));
  }

  testing::scratch_folder scratch;
  fs::path dir = scratch.path();
  std::string ours = std::string(32, 'a');
  std::string released = std::string(16, 'b');
};

TEST_F(data_folder, another_stores_data_is_set_aside_and_returns_with_it) {
  EXPECT_EQ(open_data_folder(dir, ours).store, no_store);
  reassign_data_folder(dir, {ours, 1});
  write("first");
  reassign_data_folder(dir, {ours, 2});
  EXPECT_EQ(read(), "nothing");
  write("second");
  EXPECT_EQ(open_data_folder(dir, ours).store, 2);
  EXPECT_EQ(open_data_folder(dir, std::string(32, 'c')).store, no_store);
  EXPECT_EQ(read(), "nothing");
  write("made before its store was known");
  EXPECT_EQ(open_data_folder(dir, ours).store, no_store);
  reassign_data_folder(dir, {ours, 1});
  EXPECT_EQ(read(), "first");
  EXPECT_EQ(copies_kept(), 3);
}

TEST_F(data_folder, the_record_of_the_newest_keys_stays_when_the_store_changes) {
  open_data_folder(dir, ours);
  reassign_data_folder(dir, {ours, 1});
  util::write_file(keys_generation_file(dir, ours), "7");
  reassign_data_folder(dir, {ours, 2});
  EXPECT_TRUE(fs::exists(keys_generation_file(dir, ours)));
  EXPECT_FALSE(fs::exists(keys_generation_file(dir, released)));
}

TEST_F(data_folder, a_node_refuses_one_that_was_kept_under_another_name_or_id) {
  open_data_folder(dir, ours);
  require_keeper(dir, "s0-m1", 3);
  mark_keeper(dir, "s0-m1", 4);
  EXPECT_NO_THROW(require_keeper(dir, "s0-m1", 4));
  EXPECT_THROW(require_keeper(dir, "s0-m1", 3), std::runtime_error);
  EXPECT_THROW(require_keeper(dir, "s1-m0", 4), std::runtime_error);
}

TEST_F(data_folder, unlabelled_data_is_adopted_only_by_a_cluster_that_could_have_written_it) {
  write("old");
  EXPECT_EQ(open_data_folder(dir, released).store, unnamed_store);
  EXPECT_EQ(read(), "old");
  fs::remove(dir / ("owner." + released + "." + store_text(unnamed_store)));
  EXPECT_EQ(open_data_folder(dir, ours).store, no_store);
  EXPECT_EQ(read(), "nothing");
  EXPECT_EQ(copies_kept(), 1);
}

TEST_F(data_folder, one_that_another_was_copied_over_is_nobodys) {
  open_data_folder(dir, ours);
  reassign_data_folder(dir, {ours, 1});
  write("of the copy");
  util::write_file(dir / ("owner." + data_owner{ours, 2}.label()), "");
  EXPECT_EQ(open_data_folder(dir, ours).store, no_store);
  reassign_data_folder(dir, {ours, 1});
  EXPECT_EQ(read(), "nothing");
  EXPECT_EQ(copies_kept(), 1);
}

TEST_F(data_folder, a_move_that_a_crash_cut_short_is_finished) {
  open_data_folder(dir, ours);
  reassign_data_folder(dir, {ours, 1});
  write("first");
  util::write_file(dir / ("next-owner." + ours + "." + store_text(2)), "");
  EXPECT_EQ(open_data_folder(dir, ours).store, 2);
  EXPECT_EQ(read(), "nothing");
  EXPECT_EQ(copies_kept(), 1);
}

TEST_F(data_folder, a_volume_stays_in_place_and_keeps_each_stores_files_on_its_own_disk) {
  const testing::scratch_folder disk;
  fs::create_directory_symlink(disk.path(), dir / "archive");
  open_data_folder(dir, ours);
  reassign_data_folder(dir, {ours, 1});
  ASSERT_TRUE(fs::is_symlink(dir / "archive"));
  util::write_file(disk.path() / "video", "first");

  const auto restore = [](const fs::path& to) { util::write_file(to / "archive/video", "restored"); };
  add_set_aside(dir, {ours, 2}, restore);
  EXPECT_EQ(util::read_file(disk.path() / "video"), "first");
  EXPECT_TRUE(fs::is_empty(*place_of(dir, {ours, 2}))) << "the data disk may have no room for it";
  reassign_data_folder(dir, {ours, 2});
  EXPECT_EQ(util::read_file(disk.path() / "video"), "restored");
  reassign_data_folder(dir, {ours, 1});
  EXPECT_EQ(util::read_file(disk.path() / "video"), "first");
}

TEST_F(data_folder, what_was_set_aside_before_a_volume_came_returns_to_it) {
  open_data_folder(dir, ours);
  reassign_data_folder(dir, {ours, 1});
  fs::create_directory(dir / "archive");
  util::write_file(dir / "archive/video", "first");
  reassign_data_folder(dir, {ours, 2});
  const testing::scratch_folder disk;
  fs::create_directory_symlink(disk.path(), dir / "archive");
  reassign_data_folder(dir, {ours, 1});
  EXPECT_EQ(util::read_file(disk.path() / "video"), "first");
}

TEST(store_follower, leaves_its_store_only_for_one_that_most_origins_name) {
  cluster_map roster;
  for (const node_role role : {origin, origin, origin, edge, edge}) {
    roster.add_nodes()->set_role(role);
  }
  roster.add_sites();
  const map_view view(4, roster);
  std::vector<store_id> changes;
  const store_change note = [&](store_id next) { changes.push_back(next); };
  store_follower settled(view, 1, note);
  for (const auto& [peer, store] :
       std::vector<std::pair<node_id, store_id>>{{3, 2}, {0, 2}, {0, 2}, {0, 1}, {1, 2}, {2, no_store}}) {
    settled.heard(peer, store);
  }
  EXPECT_TRUE(changes.empty());
  settled.heard(2, 2);
  store_follower(view, no_store, note).heard(3, 7);
  EXPECT_EQ(changes, (std::vector<store_id>{2, 7}));
}

}  // namespace
}  // namespace touchline::cluster
