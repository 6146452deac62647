// The simulated disk is told whether damage took anything. Here the real store decides, at an edge's start.
#include <gtest/gtest.h>

#include "sessions/storage/partition_store.h"
#include "store/sqlite_disk.h"
#include "support/io_harness.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::sessions {
namespace {

class SalvagedLedger : public ::testing::Test {
 protected:
  static constexpr shard_id shard = 7;

  void SetUp() override {
    start([this](partition_store& partitions) {
      partitions.save_entry(shard, {});
      partitions.wal().edit(
          {store::edit::action::put, disk_keys::make(disk_keys::entry, shard + 1), "its value"});
      ASSERT_TRUE(harness::run_until(loop, [&] { return partitions.wal().flushed(); }));
    });
    bytes = util::read_file(path);
  }
  void start(const std::function<void(partition_store&)>& use) {
    const auto disk = store::make_sqlite_disk(loop, path);
    partition_store partitions(loop, *disk, {}, [] {}, [this] { found_damage = true; });
    ASSERT_TRUE(harness::run_until(loop, [&] { return partitions.loaded(); }));
    use(partitions);
  }
  void expect_after_flip(std::size_t offset, bool emptied) {
    bytes.at(offset) ^= 1;
    util::write_file(path, bytes);
    start([&](partition_store& partitions) {
      EXPECT_TRUE(found_damage);
      EXPECT_TRUE(partitions.entries().contains(shard));
      EXPECT_EQ(partitions.emptied(shard), emptied);
    });
  }

  testing::scratch_folder folder;
  std::filesystem::path path = folder.path() / "ledger.db";
  io::loop loop;
  std::string bytes;
  bool found_damage = false;
};

TEST_F(SalvagedLedger, KeepsItsShardsIfOnlyTheIndexWasBroken) {
  constexpr std::size_t page_bytes = 8192;
  expect_after_flip(2 * page_bytes, false);
}

TEST_F(SalvagedLedger, CountsAsEmptiedIfARowWasLost) {
  expect_after_flip(bytes.find("its value"), true);
}

}  // namespace
}  // namespace touchline::sessions
