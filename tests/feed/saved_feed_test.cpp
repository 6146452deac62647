#include "feed/subscriber/saved_feed.h"

#include <gtest/gtest.h>

#include "cluster/data_folder.h"
#include "cluster/map_view.h"
#include "feed/match_replica.h"
#include "support/fake_world.h"
#include "support/running_cluster.h"
#include "util/files.h"

namespace touchline::feed {
namespace {

const cluster::data_owner ours{"ours", 7};

TEST(saved_feed, is_read_back_only_if_whole_and_of_this_cluster_and_store) {
  const testing::scratch_folder folder;
  const std::filesystem::path file = folder.path() / "feed.state";
  EXPECT_FALSE(load_feed(file, ours));

  wire::update state;
  state.set_map("the map");
  ASSERT_TRUE(save_feed(file, ours, state));
  EXPECT_EQ(load_feed(file, ours).value_or(wire::update()).map(), "the map");
  EXPECT_FALSE(load_feed(file, {"theirs", ours.store}));
  EXPECT_FALSE(load_feed(file, {ours.cluster_id, ours.store + 1}));

  const std::string whole = util::read_file(file);
  for (std::size_t at = 0; at < whole.size(); ++at) {
    std::string damaged = whole;
    damaged[at] ^= 1;
    util::write_file(file, at % 2 == 0 ? damaged : whole.substr(0, at));
    EXPECT_FALSE(load_feed(file, ours));
  }
}

TEST(saved_feed, one_from_before_stores_had_ids_opens_in_the_unnamed_store) {
  const testing::scratch_folder folder;
  wire::update state;
  state.set_map("the map");
  const std::string body = state.SerializeAsString();
  util::write_file(folder.path() / "feed.state", "touchline feed 1\n" + util::sha256("ours" + body) + body);
  EXPECT_TRUE(load_feed(folder.path() / "feed.state", {"ours", cluster::unnamed_store}));
  EXPECT_FALSE(load_feed(folder.path() / "feed.state", ours));
}

TEST(saved_feed, keeps_a_matchs_end_and_sponsors_though_it_has_no_seals) {
  testing::fake_world world(1);
  const cluster::cluster_clock time(world[0]);
  const blob_cache blobs(world[0], 1024);
  match_replica copy(world[0], time, blobs);
  wire::update update;
  model::match_info& info = *update.add_matches()->mutable_info();
  const auto is_worth_saving = [&] {
    const std::uint32_t before = copy.info_version();
    copy.apply(update);
    return copy.info_version() != before;
  };
  info.set_id(1);
  EXPECT_TRUE(is_worth_saving());
  EXPECT_FALSE(is_worth_saving());
  info.mutable_choices()->set_revision(1);
  EXPECT_TRUE(is_worth_saving());
  info.set_ended_ms(77);
  info.set_segment_count(4);
  EXPECT_TRUE(is_worth_saving());
  EXPECT_EQ(copy.find(1)->info.ended_ms(), 0) << "its playlist must not end before its last segments";
  EXPECT_EQ(copy.find(1)->as_ended().ended_ms(), 77);
  EXPECT_EQ(copy.entry(1).value_or(wire::match_entry()).info().ended_ms(), 77);
}

TEST(saved_feed, an_edge_that_changes_store_still_knows_the_origins_that_its_settings_lack) {
  const testing::scratch_folder folder;
  cluster::cluster_map map;
  const auto add_origin = [&](const std::string& name) {
    cluster::node_entry& node = *map.add_nodes();
    node.set_name(name);
    node.set_role(cluster::origin);
  };
  map.add_sites();
  map.add_nodes()->set_name("edge");
  add_origin("first");
  const cluster::cluster_map roster = map;
  const auto origins = [&] {
    return cluster::map_view(0, with_last_origins(roster, folder.path(), ours.cluster_id)).origins();
  };
  add_origin("second");
  map.mutable_nodes(1)->set_state(cluster::removed);
  map.set_epoch(9);
  wire::update state;
  state.set_map(map.SerializeAsString());
  cluster::open_data_folder(folder.path(), ours.cluster_id);
  cluster::reassign_data_folder(folder.path(), ours);
  EXPECT_EQ(origins(), std::vector<node_id>{1});
  ASSERT_TRUE(save_feed(folder.path() / saved_feed_file, ours, state));

  cluster::reassign_data_folder(folder.path(), {ours.cluster_id, 8});
  EXPECT_EQ(origins(), (std::vector<node_id>{1, 2}));
  EXPECT_EQ(with_last_origins(roster, folder.path(), ours.cluster_id).epoch(), 0);
}

TEST(saved_feed, a_disk_that_refuses_is_no_disaster) {
  const testing::scratch_folder folder;
  util::write_file(folder.path() / "not a folder", "");
  EXPECT_FALSE(save_feed(folder.path() / "not a folder" / "feed.state", ours, {}));
}

}  // namespace
}  // namespace touchline::feed
