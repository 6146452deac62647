// The archive on three simulated origins, each with a real folder.
#include <gmock/gmock.h>

#include <random>

#include "origin/archived_origins.h"
#include "origin/ingest/requests/rights_requests.h"
#include "origin/ingest/requests/sales_readings.h"
#include "util/files.h"

namespace touchline::origin {
namespace {

TEST(Archive, KeepsTheWholeMatchWhileTheLiveStoreKeepsFiveMinutes) {
  archived_origins rig;
  rig.publish(230);
  ASSERT_EQ(rig.ask(0, end_match(rig.at(0), "cup")).status, 200);
  rig.world.run_for(5000);
  EXPECT_EQ(rig.head().next() - rig.head().first(), 156);
  EXPECT_FALSE(fs::exists(rig.file_of(1, rig.video(0))));
  EXPECT_EQ(rig.pages(1, 230), "WWWWWWWW");

  ASSERT_EQ(rig.overwrite(0, [&] { return delete_match(rig.at(0), "cup", true); }).status, 204);
  rig.world.run_for(2000);
  for (node_id id = 0; id < 3; ++id) {
    EXPECT_TRUE(fs::is_empty(rig.folder(id) / archive_folder));
  }
}

TEST(Archive, DropsPagesThatAreOlderThanViewersMayGo) {
  archived_origins rig(1, 400);
  rig.publish(290);
  EXPECT_EQ(rig.pages(2, 288), "--WWWWWWW");
  EXPECT_FALSE(fs::exists(rig.archived_file(2, 63)));
  EXPECT_EQ(rig.feed(0).find(rig.cup, 289)->first_archived(), 64);
}

TEST(Archive, OutlivesEveryOriginsDiskInTurn) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    archived_origins rig(seed);
    std::mt19937_64 random(seed);
    for (node_id turn = 0; turn < 5; ++turn) {
      const node_id lost = (turn + seed) % 3;
      rig.publish(16 + (random() % 32));
      rig.stop(lost, true);
      rig.publish(random() % 40, (lost + 1) % 3);
      rig.restart(lost);
      ASSERT_TRUE(rig.is_repaired(lost));
    }
    rig.world.run_for(5000);
    const segment_number archived = rig.head().archive().next();
    EXPECT_GT(archived + page_segments, rig.next);
    rig.stop(1);
    rig.stop(2);
    EXPECT_EQ(rig.pages(0, archived), std::string(archived / page_segments, 'W'));
  }
}

TEST(Archive, ReplacesADamagedFileAndNeverServesIt) {
  archived_origins rig;
  rig.publish(200);
  util::write_file(rig.archived_file(0, 3), "rot");
  EXPECT_EQ(rig.pages(0, page_segments), "W");
  rig.world.run_for(2000);
  EXPECT_EQ(util::read_file(rig.archived_file(0, 3)), rig.video(3));
}

TEST(Archive, ASegmentStaysLiveUntilAMajorityHaveArchivedIt) {
  archived_origins rig;
  rig.full = {false, true, true};
  rig.publish(250);
  EXPECT_EQ(rig.head().first(), 0);
  rig.full = {false, false, true};
  rig.publish(10);
  EXPECT_EQ(rig.head().next() - rig.head().first(), 156);
  EXPECT_EQ(rig.pages(2, 256), "WWWWWWWW");
}

TEST(Archive, FullDisksCostRewindingAndNotLiveVideo) {
  archived_origins rig;
  rig.publish(40);
  rig.full = {true, true, true};
  rig.publish(380);
  EXPECT_EQ(rig.head().first(), 96);
  rig.full = {};
  rig.publish(10);
  EXPECT_EQ(rig.pages(1, 416), "W--WWWWWWWWWW");
}

TEST(Archive, ABucketTakesThePlaceOfTheDisksAndMayBeDownForAWhile) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins rig(1, 14'400, bucket);
  bucket->down = true;
  rig.publish(200);
  EXPECT_EQ(rig.pages(0, 192), "WWWWWW");
  bucket->down = false;
  rig.publish(10);
  EXPECT_FALSE(fs::exists(rig.file_of(0, rig.video(0))));
  for (node_id id = 0; id < 3; ++id) {  // only indexes stay, in the newest page's folder
    for (const auto& file : fs::recursive_directory_iterator(rig.folder(id) / archive_folder)) {
      archive::index index;
      EXPECT_TRUE(file.is_directory() ||
                  (file.path().parent_path() == rig.archived_file(id, 191).parent_path() &&
                   index.ParseFromString(util::read_file(file)) && index.pages_size() == 6))
          << file;
    }
  }
  EXPECT_EQ(rig.pages(0, 192), "WWWWWW");
  ASSERT_EQ(rig.ask(0, end_match(rig.at(0), "cup")).status, 200);
  ASSERT_EQ(rig.overwrite(0, [&] { return delete_match(rig.at(0), "cup", true); }).status, 204);
  rig.world.run_for(2000);
  EXPECT_TRUE(bucket->objects.empty());
}

TEST(Archive, AReplayBillHasItsMatchsPeriodsAndRights) {
  archived_origins rig;
  rig.publish(40);
  ASSERT_EQ(rig.ask(0, end_match(rig.at(0), "cup")).status, 200);
  rig.skip(retire_after_ms);
  rig.world.run_for(35'000);
  model::territories rule;
  rule.add_countries("US");
  ASSERT_EQ(rig.overwrite(0, [&] { return change_rights(rig.at(0), "cup", rule); }).status, 200);
  for (const auto read : {read_periods, read_rights}) {
    EXPECT_EQ(rig.ask(0, read(rig.at(0), "cup~1")).text, rig.ask(0, read(rig.at(0), "cup")).text);
  }
}

TEST(Archive, AReplayAlwaysHasOneBillThatTakesJoins) {
  archived_origins rig;
  rig.publish(40);
  ASSERT_EQ(rig.ask(0, end_match(rig.at(0), "cup")).status, 200);
  rig.world.run_for(5000);
  EXPECT_EQ(rig.feed(0).matches().size(), 2);

  rig.skip(retire_after_ms);
  rig.world.run_for(35'000);
  EXPECT_EQ(rig.head().first(), 39);
  EXPECT_EQ(rig.pages(0, 40), "WW");
  ASSERT_EQ(rig.feed(0).matches().size(), 3);
  const match_metadata& bill = *rig.feed(0).match("cup~1");
  EXPECT_EQ(bill.video().info().replay_of(), rig.cup);
  EXPECT_EQ(bill.seal(39)->sealed().base_hash(), util::sha256(rig.video(39)));

  rig.skip(replay_bill_ms - day_ms);
  rig.world.run_for(5000);
  EXPECT_EQ(rig.feed(1).matches().size(), 4);
  EXPECT_NE(rig.feed(1).match("cup~2"), nullptr);
}

}  // namespace
}  // namespace touchline::origin
