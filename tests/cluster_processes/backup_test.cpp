// Backing up a running cluster, and restoring it onto empty disks or over newer data.
#include <gmock/gmock.h>

#include "faults/disks.h"
#include "support/earn_impression.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

class backups : public ::testing::Test {
 protected:
  [[nodiscard]] outcome back_up() const {
    return run_program({"backup", "--cluster", cluster.dir(), folder});
  }
  [[nodiscard]] outcome restore(const std::string& attempt = "1") const {
    return run_program({"restore", "--settings", cluster.file().settings_file, "--attempt", attempt, folder});
  }
  void restart_from_backup(bool disks_are_lost, const std::string& attempt = "1") {
    const std::vector<ctl::node_record> nodes = cluster.file().nodes;
    for (const ctl::node_record& node : nodes) {
      cluster.kill(node.name);
      ASSERT_EQ(disks_are_lost ? faults::wipe_disk(node.data_dir) : "", "");
    }
    if (attempt != "1") {
      EXPECT_THAT(restore().output, HasSubstr("add --attempt 2"));
    }
    const outcome restored = restore(attempt);
    ASSERT_EQ(restored.status, 0) << restored.output;
    for (const ctl::node_record& node : nodes) {
      cluster.restart(node.name);
    }
    cluster.wait_until_healthy();
  }

  running_cluster cluster{3, 1};
  std::string folder = cluster.dir() / "a backup";
};

TEST_F(backups, one_taken_with_a_site_down_brings_back_totals_and_video_after_every_disk_is_lost) {
  earn_an_impression(cluster);
  for (segment_number number = 1; number < 140; ++number) {  // more than a page of keys
    cluster.publish_segment("final", number, "video " + std::to_string(number));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  cluster.kill("s0-m0");
  const outcome taken = back_up();
  ASSERT_EQ(taken.status, 0) << taken.output;
  EXPECT_THAT(taken.output, HasSubstr("s0-m0"));
  EXPECT_THAT(back_up().output, HasSubstr("not empty"));
  EXPECT_THAT(restore().output, HasSubstr("with it stopped"));

  restart_from_backup(true);
  EXPECT_EQ(settled_total(cluster, "s0-m0", "final"), 1);
  const std::string url = cluster.join("s1-m0", "final").at("urls").at(0);
  EXPECT_TRUE(http("GET", url + "/139.m4s").body.ends_with("video 139"));
  cluster.publish_segment("final", 140, "more");

  util::write_file(folder + "/edges/s1-m0.db", "cut short");
  EXPECT_THAT(restore().output, HasSubstr("s1-m0.db is damaged"));
}

TEST_F(backups, nothing_from_after_the_backup_leaks_into_the_restored_store) {
  ASSERT_EQ(back_up().status, 0);
  for (const std::string attempt : {"1", "2"}) {
    const std::string later_session = earn_an_impression(cluster);
    EXPECT_EQ(settled_total(cluster, "origin1", "final"), 1);
    restart_from_backup(false, attempt);
    EXPECT_TRUE(cluster.operate("origin0", "/v1/matches").json()["matches"].empty());
    EXPECT_EQ(http("GET", cluster.url("s0-m0") + later_session + "/preferences").status, 401);
  }
  EXPECT_EQ(http("POST", cluster.url("s0-m0") + "/v1/backup", cluster.file().monitor_token).status, 401);
  EXPECT_EQ(http("GET", cluster.url("origin0") + "/v1/backup/keys/map", cluster.file().monitor_token).status,
            401);
}

}  // namespace
}  // namespace touchline::testing
