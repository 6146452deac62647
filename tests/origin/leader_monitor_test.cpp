#include "origin/etcd/leader_monitor.h"

#include <gtest/gtest.h>

namespace touchline::origin {
namespace {

/// The first member leads. A time of 0 is that of a member which has flushed nothing.
std::optional<std::size_t> verdict_on(const std::vector<double>& flush_ms) {
  std::vector<member_sample> before;
  std::vector<member_sample> after;
  for (const double each_ms : flush_ms) {
    before.push_back({.id = before.size() + 1, .leads = before.empty(), .flushes = 9000, .flush_seconds = 9});
    member_sample& later = after.emplace_back(before.back());
    later.flushes += each_ms > 0 ? 3 : 0;
    later.flush_seconds += 3 * each_ms / 1000;
  }
  return better_leader(before, after);
}

TEST(LeaderMonitor, ASlowLeaderGivesWayToTheQuickestMemberThatWorks) {
  EXPECT_EQ(verdict_on({250, 5, 2}), 2);
  EXPECT_EQ(verdict_on({250, 5, 0}), 1);
}

TEST(LeaderMonitor, NothingMovesUnlessThatWouldHelp) {
  EXPECT_FALSE(verdict_on({250, 200, 150}));
  EXPECT_FALSE(verdict_on({2, 250, 2}));
  EXPECT_FALSE(verdict_on({40, 1, 1}));
  EXPECT_FALSE(verdict_on({250, 0, 0}));
}

TEST(LeaderMonitor, ReadsEtcdsMetrics) {
  const member_sample read = read_member_sample(R"(# TYPE etcd_disk_wal_fsync_duration_seconds histogram
etcd_disk_wal_fsync_duration_seconds_sum 1.25
etcd_disk_wal_fsync_duration_seconds_count 1.5e+06
etcd_server_id{server_id="8e9e05c52164694d"} 1
# TYPE etcd_server_is_leader gauge
etcd_server_is_leader 1
)");
  EXPECT_EQ(read.id, 0x8e9e05c52164694dULL);
  EXPECT_TRUE(read.leads);
  EXPECT_EQ(read.flushes, 1'500'000);
  EXPECT_EQ(read.flush_seconds, 1.25);
  EXPECT_EQ(read_member_sample("").id, 0);
}

}  // namespace
}  // namespace touchline::origin
