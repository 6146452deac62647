// A log that cannot be read is not an absent or an empty one, which a member would replace.
#include "origin/etcd/etcd_log.h"

#include <gtest/gtest.h>

#include "cluster/data_folder.h"
#include "origin/etcd/member_disk.h"
#include "support/scratch_folder.h"
#include "util/files.h"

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

TEST(recover, refuses_a_folder_in_which_nothing_would_read_its_request) {
  const testing::scratch_folder nodes;
  const fs::path member = nodes.path() / "etcd0";
  const fs::path origin = nodes.path() / "origin0";
  fs::create_directory(member);
  fs::create_directory(origin);
  cluster::open_data_folder(origin, "cluster");
  EXPECT_THROW(request_recovery(nodes.path(), recovery::empty), std::runtime_error);
  EXPECT_THROW(request_recovery(nodes.path(), recovery::follow_survivor), std::runtime_error);
  EXPECT_THROW(request_recovery(origin, recovery::follow_survivor), std::runtime_error);
  EXPECT_TRUE(request_recovery(origin, recovery::empty));
  util::write_file(origin / "ledger.db", "");
  EXPECT_THROW(request_recovery(origin, recovery::empty), std::runtime_error) << "it is an edge's";
  for (const recovery wanted : {recovery::empty, recovery::follow_survivor}) {
    EXPECT_THROW(request_recovery(member, wanted), std::runtime_error) << "as on a new host, before a start";
  }
  EXPECT_TRUE(fs::is_empty(member));
  const member_disk waiting(member);
  EXPECT_TRUE(request_recovery(member, recovery::empty));
  EXPECT_TRUE(request_recovery(member, recovery::empty));
  EXPECT_EQ(waiting.take_recovery(), recovery::empty);
}

}  // namespace
}  // namespace touchline::origin
