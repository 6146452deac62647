// A log that cannot be read is not an absent or an empty one, which a member would replace.
#include "origin/etcd/etcd_log.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

namespace touchline::origin {
namespace {

namespace fs = std::filesystem;

TEST(etcd_log, only_a_missing_folder_means_no_log) {
  const testing::scratch_folder folder;
  const fs::path wal = folder.path() / "wal";
  EXPECT_TRUE(log_files(wal).empty());
  fs::create_symlink(wal, wal);  // an error that root gets too
  EXPECT_THROW(log_files(wal), fs::filesystem_error);
}

}  // namespace
}  // namespace touchline::origin
