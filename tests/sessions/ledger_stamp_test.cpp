#include "sessions/storage/ledger_stamp.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "io/loop.h"
#include "sessions/fake_disk.h"
#include "sessions/storage/disk_keys.h"
#include "sessions/storage/partition_store.h"
#include "store/sqlite_disk.h"
#include "support/scratch_folder.h"

namespace touchline::sessions {
namespace {

TEST(LedgerStamp, ExposesARollbackThoughTheClockHasGoneBackWithTheDisk) {
  constexpr std::uint64_t copied = 1'800'000'000'000'000;
  constexpr millis an_hour_earlier = (copied / 1000) - 3'600'000;
  const testing::scratch_folder folder;
  io::loop loop;
  const auto disk = store::make_sqlite_disk(loop, folder.path() / "ledger.db");
  write_ahead_log wal(loop, *disk, [] {});
  ledger_stamp stamp(wal);
  stamp.load(disk_keys::make(disk_keys::opened, copied), "");
  EXPECT_FALSE(stamp.compare(copied, an_hour_earlier));
  for (int commits = 0; commits < 40; ++commits) {
    stamp.raise();
  }
  EXPECT_FALSE(stamp.compare(stamp.first_own() + 20, an_hour_earlier));
  EXPECT_TRUE(stamp.compare(copied + 20, an_hour_earlier));
}

TEST(LedgerStamp, OnlyARollbackRaisesAnAlarmHoweverSoonAnOriginAnswersAStart) {
  for (millis answer_ms = 0; answer_ms <= 100; answer_ms += 10) {
    SCOPED_TRACE(answer_ms);
    testing::fake_world world(1);
    testing::disk_media media;
    std::uint64_t witnessed = 0;
    const auto start_raises_alarm = [&] {
      testing::fake_disk disk(world, 0, media);
      partition_store partitions(world[0], disk, {}, [] {}, [] {});
      world.run_until([&] { return partitions.loaded(); }, 1000);
      world.run_for(answer_ms);
      const bool alarm = partitions.stamp().compare(witnessed, world[0].wall_ms());
      world.run_for(1000);
      witnessed = partitions.stamp().to_report();
      EXPECT_EQ(disk_keys::number_at<std::uint64_t>(media.stored[{disk_keys::opened}], 1), witnessed);
      return alarm;
    };
    EXPECT_FALSE(start_raises_alarm());
    const testing::disk_media::contents earlier = media.stored;
    EXPECT_FALSE(start_raises_alarm());
    EXPECT_FALSE(start_raises_alarm());
    media.stored = earlier;
    EXPECT_TRUE(start_raises_alarm());
    EXPECT_FALSE(start_raises_alarm());
  }
}

TEST(LedgerStamp, ADiskThatTheLastReleaseHasUsedSinceRaisesNoAlarmAtASecondStart) {
  testing::fake_world world(1);
  testing::disk_media media;
  const auto start = [&](const std::function<void(ledger_stamp&)>& use) {
    testing::fake_disk disk(world, 0, media);
    partition_store partitions(world[0], disk, {}, [] {}, [] {});
    world.run_for(1000);
    use(partitions.stamp());
    world.run_for(1000);
  };
  std::uint64_t witnessed = 0;
  for (int starts = 0; starts < 2; ++starts) {
    start([&](ledger_stamp& stamp) {
      stamp.compare(witnessed, world[0].wall_ms());
      stamp.raise();
      world.run_for(1000);
      witnessed = stamp.to_report();
    });
  }
  media.stored[{disk_keys::opened}] = "";  // as 0.6.0 does at each start
  start([](ledger_stamp& /*origins_are_not_upgraded_yet*/) {});
  start([&](ledger_stamp& stamp) { EXPECT_FALSE(stamp.compare(witnessed, world[0].wall_ms())); });
}

/// It looks like the disk of an edge that has run 0.6.0 again, as in the test above.
TEST(LedgerStamp, KnownIssueARollbackToADiskFromBeforeTheUpgradeIsNoticed) {
  testing::fake_world world(1);
  testing::disk_media media;
  media.stored[{disk_keys::opened}] = "";
  testing::fake_disk disk(world, 0, media);
  partition_store partitions(world[0], disk, {}, [] {}, [] {});
  world.run_for(1000);
  const bool noticed = partitions.stamp().compare(1'000'000, world[0].wall_ms());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(noticed), "");
}

TEST(WriteAheadLog, StoresTheLastValueOfARowWhicheverWayEachWasGiven) {
  testing::fake_world world(1);
  testing::disk_media media;
  testing::fake_disk disk(world, 0, media);
  write_ahead_log wal(world[0], disk, [] {});
  wal.edit({store::edit::action::put, "a", "first"});
  wal.log("a", "last");
  wal.log("b", "first");
  wal.edit({store::edit::action::put, "b", "last"});
  world.run_for(1000);
  EXPECT_EQ(media.stored, (testing::disk_media::contents{{"a", "last"}, {"b", "last"}}));

  media.full = true;
  wal.edit({store::edit::action::put, "a", "retried"});
  wal.log("b", "dropped");
  ASSERT_LT(world.run_until([&] { return wal.has_gap(); }, 1000), 1000);
  media.full = false;
  wal.log("a", "after the failure");
  wal.edit({store::edit::action::put, "c", "too"});
  world.run_for(1000);
  EXPECT_EQ(media.stored,
            (testing::disk_media::contents{{"a", "after the failure"}, {"b", "last"}, {"c", "too"}}));
}

}  // namespace
}  // namespace touchline::sessions
