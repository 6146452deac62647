#include "feed/subscriber/saved_feed.h"

#include <gtest/gtest.h>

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

TEST(saved_feed, a_disk_that_refuses_is_no_disaster) {
  const testing::scratch_folder folder;
  util::write_file(folder.path() / "not a folder", "");
  EXPECT_FALSE(save_feed(folder.path() / "not a folder" / "feed.state", ours, {}));
}

}  // namespace
}  // namespace touchline::feed
