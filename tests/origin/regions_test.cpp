// Origins that are far apart, in regions that fail as a whole.
#include "cluster/regions.h"
#include "cluster/origin_timings.h"
#include "origin/controller/origin_edits.h"
#include "origin/etcd/member_list.h"
#include "origin/etcd/video_writers.h"
#include "three_origins.h"

namespace touchline::origin {
namespace {

const origin_layout three_regions{{"eu", "us", "asia"}, 150};
const origin_layout five_origins{{"eu", "eu", "us", "us", "asia"}, 150};

cluster::cluster_map map_of(const std::vector<std::string>& regions) {
  cluster::cluster_map map;
  for (const std::string& region : regions) {
    cluster::node_entry& node = *map.add_nodes();
    node.set_name(fmt::format("origin{}", map.nodes_size() - 1));
    node.set_role(cluster::origin);
    node.set_region(region);
  }
  return map;
}

TEST(Regions, ASegmentIsConfirmedAfterTwoRoundTrips) {
  three_origins rig(1, three_regions);
  const millis began_ms = rig.world.now_ms();
  ASSERT_EQ(rig.put(0, 0, 1000).status, 201);
  EXPECT_LE(rig.world.now_ms() - began_ms, (2 * three_regions.rtt_ms) + 10);
}

TEST(Regions, TwoDisksInOneRegionConfirmNothing) {
  three_origins rig(1, five_origins);
  rig.world.isolate(rig.region_of(0));
  EXPECT_EQ(rig.put(0, 0, 1000).status, 503);
}

TEST(Regions, AConfirmedSegmentOutlivesTheRegionThatTookItIn) {
  for (const origin_layout& layout : {three_regions, five_origins}) {
    three_origins rig(1, layout);
    rig.world.cut({0}, rig.region_of(2));
    ASSERT_EQ(rig.put(0, 0, 1000, "the goal").status, 201);
    std::ranges::for_each(rig.region_of(0), [&rig](node_id id) { rig.wipe(id); });
    rig.world.run_for(2000);
    EXPECT_EQ(rig.read(2, rig.seal(2, 0).base_hash()), "the goal");
    EXPECT_EQ(rig.put(2, 1, 3000).status, 201);
  }
}

// Each of the other origin's writes costs the reader a second read, since it has not heard of it.
TEST(Regions, AFarOriginStaysCurrentWhileAnotherWrites) {
  three_origins rig(1, {three_regions.regions, 200});
  ASSERT_TRUE(rig.becomes_healthy(1));
  rig.drop_commit_notices();
  for (std::uint64_t number = 0; number < 10; ++number) {
    rig.send(0, put_segment(rig.at(0), "final", number, 1000 + static_cast<millis>(number), "video"));
    ASSERT_GT(rig.world.run_until([&] { return !rig.feed(1).current(); }, 2030), 2030) << number;
  }
}

TEST(Regions, NoneOfThreeMayHoldAMajority) {
  EXPECT_EQ(cluster::region_problem(map_of({"a", "a", "b", "b", "c"})), "");
  EXPECT_EQ(cluster::region_problem(map_of({"a", "a", "b", "c"})), "");
  EXPECT_EQ(cluster::region_problem(map_of({"a", "a", "a", "b"})), "");
  EXPECT_TRUE(cluster::region_problem(map_of({"a", "a", "a", "b", "c"})).starts_with("3 of the 5 origins"));
}

/// The cause of its refusal, or empty text.
std::string remove(cluster::cluster_map& map, std::string_view name, const std::set<node_id>& silent = {}) {
  const auto silence_ms = [&](node_id id) { return silent.contains(id) ? 60'000 : 500; };
  return apply_origin_command(map, map_command::remove, name, silence_ms).value_or(map_refusal{}).detail;
}

TEST(OriginEdits, AWorkingOriginGoesOnlyIfThreeWorkingOnesRemain) {
  cluster::cluster_map map = map_of({"a", "a", "a", "b"});
  EXPECT_TRUE(remove(map, "origin0", {2}).starts_with("The cluster needs it while it does not hear origin2"));
  EXPECT_EQ(remove(map, "origin0"), "");
  EXPECT_EQ(remove(map, "origin0"), "");
  EXPECT_EQ(remove(map, "origin1"), "Only 2 origins would be left. Add another first.");
  EXPECT_EQ(cluster::map_view(1, map).origins(), (std::vector<node_id>{1, 2, 3}));
}

TEST(OriginEdits, ALostOriginGoesBeforeItsSuccessorComes) {
  cluster::cluster_map map = map_of(three_regions.regions);
  EXPECT_NE(remove(map, "origin0", {0, 1}), "");
  EXPECT_EQ(remove(map, "origin0", {0}), "");
  EXPECT_NE(remove(map, "origin1", {1}), "");
}

TEST(OriginEdits, NoChangeGivesOneOfThreeRegionsAMajority) {
  cluster::cluster_map map = map_of({"a", "a", "a"});
  EXPECT_TRUE(apply_roster(map, map_of({"a", "a", "a", "b", "c"}), 0));
  EXPECT_EQ(map.nodes_size(), 3);
  map = map_of({"a", "a", "a", "b", "b", "c"});
  EXPECT_TRUE(remove(map, "origin4").starts_with("Without it, 3 of the 5"));
}

TEST(OriginEdits, NoWriteWaitsForAnAddedOriginUntilItIsHeard) {
  cluster::cluster_map map = map_of({"a", "a", "a"});
  ASSERT_FALSE(apply_roster(map, map_of({"a", "a", "a", "b"}), 0));
  update_liveness(map, [](node_id) { return std::nullopt; }, 60'000);
  EXPECT_EQ(cluster::map_view(0, map).origins().size(), 3U);
  update_liveness(map, [](node_id) { return 0; }, 60'000);
  update_liveness(map, [](node_id) { return 60'000; }, 60'000);
  EXPECT_EQ(cluster::map_view(0, map).origins().size(), 4U);
  EXPECT_EQ(map.nodes(3).state(), cluster::active);
}

class VideoWriters : public ::testing::Test {
 protected:
  /// Each of these origins seals a segment every 2 s.
  void play(int segments, const std::vector<node_id>& origins) {
    for (; segments > 0; --segments) {
      world.run_for(segment_period_ms);
      std::ranges::for_each(origins, [this](node_id id) { writers.note(id); });
    }
  }

  testing::fake_world world{1};
  cluster::map_view view{0, map_of(five_origins.regions)};
  video_writers writers{world[0], view};
};

TEST_F(VideoWriters, TheLeaderFollowsAnEncoderWithinTenSeconds) {
  play(100, {2});
  play(1, {0});
  EXPECT_FALSE(writers.favour_own_member(2));
  play(5, {0});
  EXPECT_TRUE(writers.favour_own_member(2));
  EXPECT_FALSE(writers.favour_own_member(1)) << "it is in this region already";
}

TEST_F(VideoWriters, TwoEncodersLeaveTheLeaderWithEither) {
  play(100, {2, 0});
  EXPECT_FALSE(writers.favour_own_member(2));
  EXPECT_TRUE(writers.favour_own_member(4));
}

std::vector<millis> election_timeouts_ms(std::uint32_t rtt_ms, const std::vector<std::string>& regions) {
  cluster::cluster_map map;
  map.set_origin_rtt_ms(rtt_ms);
  map.add_nodes();  // an edge
  std::vector<millis> timeouts_ms;
  for (const std::string& region : regions) {
    cluster::node_entry& node = *map.add_nodes();
    node.set_role(cluster::origin);
    node.set_region(region);
    node.mutable_etcd_member()->set_name(std::to_string(timeouts_ms.size()));
    timeouts_ms.push_back(
        cluster::origin_timings(map).election_ms_in(region_number(map, node.etcd_member().name())));
  }
  return timeouts_ms;
}

TEST(ElectionTimeouts, DifferBetweenRegionsAndLeaveTimeForAVote) {
  EXPECT_EQ(election_timeouts_ms(0, {"", "", ""}), (std::vector<millis>{300, 300, 300}));
  EXPECT_EQ(election_timeouts_ms(150, {"", "", "us", "asia", "us"}),
            (std::vector<millis>{350, 350, 250, 450, 250}));
  for (std::uint32_t rtt_ms = 0; rtt_ms <= cluster::max_origin_rtt_ms; ++rtt_ms) {
    EXPECT_GE(std::ranges::min(election_timeouts_ms(rtt_ms, {"eu", "us", "asia"})),
              std::max<millis>(5 * cluster::etcd_tick_ms, rtt_ms + 100));
  }
}

}  // namespace
}  // namespace touchline::origin
