// Many matches on one cluster: listing and deleting them, and what they cost the live one.
#include <gmock/gmock.h>

#include "origin/ingest/requests/match_admin_requests.h"
#include "origin/three_origins.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

int remove(three_origins& rig, node_id at, bool force) {
  return rig.ask(at, delete_match(rig.at(at), "final", force)).status;
}

util::json list(three_origins& rig, node_id at) {
  return util::json::parse(rig.ask(at, list_matches(rig.at(at))).text).at("matches");
}

TEST(Season, AMatchIsDeletedOnlyAfterItsEndAndLeavesOnlyItsHeads) {
  three_origins rig;
  EXPECT_EQ(list(rig, 1).at(0).at("state"), "waiting");
  ASSERT_EQ(rig.post(0, notes(1, 3, rig.wall_ms())).status, 200);
  ASSERT_EQ(rig.put(0, 0, rig.wall_ms()).status, 201);
  EXPECT_EQ(list(rig, 1).at(0).at("state"), "live");
  EXPECT_EQ(remove(rig, 1, true), 409);
  ASSERT_EQ(rig.end(0).status, 200);
  EXPECT_EQ(list(rig, 1).at(0).at("state"), "ended");
  EXPECT_EQ(remove(rig, 1, false), 409) << "its totals are not final";
  rig.etcd(1).runs_twice = true;
  EXPECT_EQ(remove(rig, 1, true), 204);
  EXPECT_EQ(remove(rig, 2, true), 404);
  EXPECT_TRUE(list(rig, 2).empty());
  EXPECT_EQ(rig.stored.keys.size(), 2U);
  rig.world.run_for(100'000);
  EXPECT_FALSE(std::filesystem::exists(rig.file_of(0, "video")));
}

TEST(Season, ADeletedMatchsNameStartsAfreshEvenAtAnOriginThatWasNotTold) {
  three_origins rig;
  const millis kickoff_ms = rig.wall_ms();
  ASSERT_EQ(rig.put(2, 0, kickoff_ms).status, 201);
  ASSERT_EQ(rig.end(2).status, 200);
  rig.drop_commit_notices();
  ASSERT_EQ(remove(rig, 0, true), 204);
  ASSERT_EQ(rig.overwrite(0, [&] { return create_match(rig.at(0), "final", {}); }).status, 201);
  EXPECT_EQ(rig.overwrite(2, [&] { return put_segment(rig.at(2), "final", 0, kickoff_ms, "video"); }).status,
            201)
      << "the same bytes, but no repeat";
  rig.wipe(1);
  rig.start(1);
  ASSERT_TRUE(rig.becomes_healthy(1));
  EXPECT_EQ(rig.feed(1).match("final")->id(), three_origins::first_match + 1);
  EXPECT_EQ(list(rig, 1).size(), 1U);
}

TEST(Season, AnOriginThatStartsReadsTheHeadsAPageAtATime) {
  three_origins rig;
  for (int match = 0; match < 500; ++match) {
    ASSERT_EQ(rig.create(0, fmt::format("match{}", match)).status, 201);
  }
  rig.kill(1);
  rig.world.run_for(1000);
  rig.drop_commit_notices();
  rig.stored.largest_read = 0;
  rig.start(1);
  rig.etcd(1).one_way_ms = 20;
  rig.world.run_for(50);
  ASSERT_EQ(rig.end(0).status, 200) << "its head is on a page that has been read";
  EXPECT_EQ(list(rig, 1).size(), 501U);
  EXPECT_EQ(list(rig, 1).at(0).at("state"), "ended");
  EXPECT_LE(rig.stored.largest_read, 128U);
}

TEST(Season, OtherMatchesCostTheLiveOneNoReads) {
  three_origins rig;
  for (int match = 0; match < 500; ++match) {
    ASSERT_EQ(rig.create(0, fmt::format("match{}", match)).status, 201);
  }
  rig.world.run_for(1000);
  const std::size_t before = rig.stored.keys_walked;
  for (segment_number number = 0; number < 10; ++number) {
    ASSERT_EQ(rig.put(number % 3, number, rig.wall_ms()).status, 201);
    rig.world.run_for(segment_period_ms);
  }
  EXPECT_LT(rig.stored.keys_walked - before, 500U);
}

}  // namespace
}  // namespace touchline::origin
