#include "sessions/storage/ledger_stamp.h"

#include <gtest/gtest.h>

#include "io/loop.h"
#include "sessions/storage/disk_keys.h"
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

}  // namespace
}  // namespace touchline::sessions
