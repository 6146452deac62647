// What `add`, `restart` and `restore` wait for, refuse, and call complete.
#include <gmock/gmock.h>

#include <csignal>

#include "cluster/saved_revocations.h"
#include "ctl/child_process.h"
#include "ctl/maintenance.h"
#include "ctl/restart_lease.h"
#include "ctl/rolling_restart.h"
#include "support/program.h"
#include "support/running_cluster.h"
#include "util/file_lock.h"
#include "util/files.h"

namespace touchline::testing {
namespace {

using ctl::process_role;
using ::testing::HasSubstr;

TEST(waiting, an_add_that_is_repeated_waits_as_the_first_did_and_undrains_nothing) {
  const running_cluster cluster(3, 1);
  ASSERT_EQ(run_program({"drain", "--cluster", cluster.dir(), "s2-m0"}).status, 0);
  const std::string site = "lisbon=" + cluster.file().node("s0-m0").host + "@5,5";
  ASSERT_EQ(run_program({"init", "--dir", cluster.dir(), "--add", "--site", site}).status, 0);
  ASSERT_EQ(run_program({"add", "--cluster", cluster.dir(), "--no-wait"}).status, 0);
  outcome early;
  eventually([&] {  // On a slow host, the time may run out at an earlier step.
    early = run_program({"add", "--cluster", cluster.dir(), "--timeout", "1"});
    return early.status != 2 || early.output.find("is not healthy") != std::string::npos;
  });
  EXPECT_EQ(early.status, 2);
  EXPECT_THAT(early.output, HasSubstr("is not healthy"));

  const ctl::node_record added = ctl::read_cluster_file(cluster.dir()).node("lisbon-m0");
  const ctl::child_process process({.argv = added.argv, .log = cluster.log_file(added.name)});
  ASSERT_EQ(run_program({"add", "--cluster", cluster.dir()}).status, 0);
  const util::json map = cluster.ask_origins("GET", "/v1/cluster", cluster.file().operator_token).json();
  EXPECT_EQ(map.at("nodes").back().at("state"), "active");
  EXPECT_EQ(map.at("short_shards"), 0);
  EXPECT_EQ(ctl::maintenance(cluster.file(), {}).machines_in_state("draining"), ctl::name_list{"s2-m0"});
}

TEST(waiting, a_rolling_restart_waits_while_an_origins_disk_fails) {
  const running_cluster cluster(2, 1);
  const std::filesystem::path segments = cluster.file().node("origin2").data_dir + "/blobs-1";
  std::filesystem::remove_all(segments);
  util::write_file(segments, "a file, so that nothing can be stored under it");
  cluster.create_match("final");
  cluster.publish_segment("final", 0, "video");
  ASSERT_TRUE(eventually([&] {
    return std::ranges::all_of(cluster.file().names(process_role::origin), [&](const std::string& origin) {
      return cluster.operate(origin, "/v1/status").body.find("Its disk is full") != std::string::npos;
    });
  }));
  std::string refusal;
  eventually([&] {  // On a slow host, the time may run out at an earlier step.
    try {
      ctl::maintenance(cluster.file(), {.timeout_ms = 5000}).await_origin_hosts();
      refusal.clear();
    } catch (const std::runtime_error& error) {
      refusal = error.what();
    }
    return refusal.empty() || refusal.find("is not healthy") != std::string::npos;
  });
  EXPECT_THAT(refusal, HasSubstr("is not healthy"));
  std::filesystem::remove(segments);
  EXPECT_NO_THROW(ctl::maintenance(cluster.file(), {.timeout_ms = 30'000}).await_origin_hosts());
}

TEST(waiting, a_rolling_restart_takes_in_an_edge_that_returns_and_fails_for_one_that_it_left_out) {
  const running_cluster cluster(4, 1);
  ASSERT_EQ(run_program({"drain", "--cluster", cluster.dir(), "s0", "s1"}).status, 0);
  ctl::name_list restarted;
  const ctl::rolling_restart roll{
      .restart =
          [&](const std::string& name) {
            restarted.push_back(name);
            if (name == "etcd0") {
              EXPECT_EQ(run_program({"undrain", "--cluster", cluster.dir(), "s1"}).status, 0);
            }
          },
      .report = [](const std::string&) {}};
  ctl::maintenance steps(cluster.file(), {});
  EXPECT_EQ(roll.run(steps, cluster.file()), ctl::name_list{"s0-m0"});
  EXPECT_THAT(std::span(restarted).subspan(6), ::testing::ElementsAre("s2-m0", "s3-m0", "s1-m0"));
}

/// Starts a restart that stays at its first node, and gives what a second one from that folder does.
outcome second_restart(const running_cluster& cluster, const std::filesystem::path& folder) {
  const std::filesystem::path begun = cluster.dir() / "begun";
  ctl::child_process first(
      {program_with({"restart", "--cluster", cluster.dir(), "--with",
                     fmt::format("touch {0}; while [ -e {0} ]; do sleep 0.1; done; false", begun.string())}),
       cluster.dir() / "first.log"});
  EXPECT_TRUE(eventually([&] { return std::filesystem::exists(begun); }));
  outcome second = run_program({"restart", "--cluster", folder, "--with", "false"});
  std::filesystem::remove(begun);
  first.wait();
  return second;
}

TEST(waiting, a_second_restart_stops_no_node) {
  const running_cluster cluster(2, 1);
  EXPECT_THAT(second_restart(cluster, cluster.dir()).output, HasSubstr("another 'touchline restart'"));
}

TEST(waiting, a_second_restart_from_a_copy_of_the_folder_stops_no_node) {
  const running_cluster cluster(2, 1);
  const scratch_folder copy;
  std::filesystem::copy(cluster.dir() / "cluster.json", copy.path());
  const std::string output = second_restart(cluster, copy.path()).output;
  EXPECT_THAT(output, ::testing::Not(HasSubstr("restarting etcd0")));
  EXPECT_THAT(output, HasSubstr("another 'touchline restart' is running"));
  EXPECT_THAT(run_program({"restart", "--cluster", copy.path(), "--with", "false"}).output,
              HasSubstr("'false' ended"));
}

TEST(waiting, a_restart_that_was_killed_hands_over_and_one_that_was_paused_stops) {
  const running_cluster cluster(2, 1);
  const std::filesystem::path begun = cluster.dir() / "begun";
  const auto begin = [&](const std::string& log) {
    std::filesystem::remove(begun);
    auto started = std::make_unique<ctl::child_process>(ctl::child_options{
        program_with({"restart", "--cluster", cluster.dir(), "--with",
                      fmt::format("touch {0}; while [ -e {0} ]; do sleep 0.1; done", begun.string())}),
        cluster.dir() / log});
    EXPECT_TRUE(eventually([&] { return std::filesystem::exists(begun); }));
    return started;
  };
  const auto killed = begin("killed.log");
  ::kill(killed->pid(), SIGKILL);
  killed->wait();
  const auto paused = begin("paused.log");
  EXPECT_THAT(util::read_file(cluster.dir() / "paused.log"), ::testing::Not(HasSubstr("earlier restart")));

  ::kill(paused->pid(), SIGSTOP);
  EXPECT_TRUE(eventually([&] {  // a renewal may have been on its way
    try {
      const ctl::restart_lease other(cluster.file(),
                                     {.holder = "other", .lapses_after = std::chrono::milliseconds(500)});
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  }));
  std::filesystem::remove(begun);
  ::kill(paused->pid(), SIGCONT);
  ASSERT_TRUE(eventually([&] { return !paused->running() || std::filesystem::exists(begun); }));
  EXPECT_THAT(util::read_file(cluster.dir() / "paused.log"), HasSubstr("took over"));
  EXPECT_FALSE(std::filesystem::remove(begun));
}

TEST(waiting, a_revoke_adds_to_the_list_that_another_is_writing) {
  const running_cluster cluster(1, 1);
  const std::filesystem::path list = cluster.dir() / cluster::revocations_file;
  std::optional<util::file_lock> another(std::in_place, list.string() + ".lock", std::chrono::seconds(0),
                                         "it is locked");
  ctl::child_process revoke({program_with({"revoke", "--cluster", cluster.dir(), "--member", "alice"}),
                             cluster.dir() / "revoke.log"});
  eventually([&] { return !revoke.running(); }, 1500);
  cluster::revocation_backup others;
  others.entries.Add()->set_member(7);
  cluster::write_revocations(list, others);
  another.reset();
  ASSERT_EQ(revoke.wait(), 0);
  EXPECT_EQ(cluster::read_revocations(list).value_or(cluster::revocation_backup()).entries.size(), 2);
}

TEST(waiting, a_list_that_names_a_removed_machine_changes_no_other) {
  const running_cluster cluster(3, 1);
  ASSERT_EQ(run_program({"remove", "--cluster", cluster.dir(), "s2"}).status, 0);
  for (const char* removed : {"s2", "s2-m0"}) {
    EXPECT_THAT(run_program({"drain", "--cluster", cluster.dir(), "s1-m0", removed}).output,
                HasSubstr("removed for good"));
    EXPECT_THAT(ctl::maintenance(cluster.file(), {}).machines_in_state("draining"), ::testing::IsEmpty());
  }
}

TEST(waiting, a_restore_leaves_alone_a_data_folder_that_another_is_writing) {
  running_cluster cluster(1, 1);
  const scratch_folder backups;
  const std::string backup = backups.path() / "monday";
  ASSERT_EQ(run_program({"backup", "--cluster", cluster.dir(), backup}).status, 0);
  for (const ctl::node_record& node : std::vector(cluster.file().nodes)) {
    cluster.kill(node.name);
  }
  const auto restore = [&] {
    return run_program({"restore", "--settings", cluster.file().settings_file, backup});
  };
  const std::filesystem::path data_dir = cluster.file().node("origin1").data_dir;
  {
    const util::file_lock another(data_dir, {}, "it is locked");
    EXPECT_THAT(restore().output, HasSubstr("another restore"));
    EXPECT_FALSE(std::filesystem::exists(data_dir / "set-aside"));
  }
  EXPECT_EQ(restore().status, 0);
}

}  // namespace
}  // namespace touchline::testing
