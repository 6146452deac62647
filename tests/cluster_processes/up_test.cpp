// Starting clusters as a user does: `up` on one machine, and `init` and `start` on several.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <list>

#include "build_paths.h"
#include "cluster/config/host_keys.h"
#include "cluster/config/removed_nodes.h"
#include "ctl/process_restart.h"
#include "support/program.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

namespace fs = std::filesystem;
using ctl::child_process;
using ctl::cluster_file;
using ctl::is_running_node;
using ctl::node_record;
using ctl::process_role;
using ::testing::HasSubstr;

bool healthy(const node_record& node) {
  return http("GET", node.url + "/healthz").status == 200;
}

int create_match(const cluster_file& cluster) {
  int status = 0;
  eventually([&] {
    status =
        http("PUT", cluster.node("origin0").url + "/v1/matches/cup", cluster.operator_token, small_catalogue)
            .status;
    return status / 100 == 2;
  });
  return status;
}

class Up : public ::testing::Test {
 protected:
  [[nodiscard]] std::vector<std::string> words(const std::string& sites = "2") const {
    return {"up",        "--sites",         sites,    "--machines", "2", "--dir", dir,
            "--no-feed", "--own-addresses", "--port", "17100"};
  }

  cluster_file start() {
    fs::remove(dir / "cluster.json");
    up.emplace(ctl::child_options{program_with(words()), folder.path() / "up.log"});
    eventually([&] { return fs::exists(dir / "cluster.json") || !up->running(); }, 120000);
    return ctl::read_cluster_file(dir);
  }

  scratch_folder folder;
  fs::path dir = folder.path() / "a cluster";
  std::optional<child_process> up;
};

TEST_F(Up, WritesItsFileOnceHealthyStopsEverythingAndReopens) {
  const cluster_file first = start();
  EXPECT_EQ(fs::status(dir / "cluster.json").permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(first.nodes.size(), 10U);
  EXPECT_TRUE(first.node("s0-m0").url.ends_with(":17100"));
  for (const node_record& node : first.nodes) {
    EXPECT_TRUE(node.data_dir.starts_with(dir.string()));
    EXPECT_TRUE(is_running_node(node)) << node.name;
    EXPECT_TRUE(node.role == process_role::etcd || healthy(node)) << node.name;
  }
  EXPECT_EQ(create_match(first), 201);
  EXPECT_THAT(run_program(words()).output, HasSubstr("already running"));

  up->signal(SIGINT);
  EXPECT_EQ(up->wait(), 0);
  EXPECT_TRUE(std::ranges::none_of(first.nodes, is_running_node));
  EXPECT_THAT(run_program(words("5")).output, HasSubstr("holds a cluster of 2 sites of 2 machines"));

  const cluster_file second = start();
  EXPECT_EQ(second.operator_token, first.operator_token);
  EXPECT_EQ(create_match(second), 200);

  up->kill();
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(second.nodes, is_running_node); }));
}

TEST_F(Up, LeavesADeadNodeDeadAndItsArgvBringsItBackOnAnEmptyDisk) {
  const cluster_file cluster = start();
  for (const char* name : {"s1-m0", "origin2"}) {
    const node_record& node = cluster.node(name);
    kill(node.pid, SIGKILL);
    ASSERT_TRUE(eventually([&] {
      return util::read_file(folder.path() / "up.log").find(node.name + " has ended") != std::string::npos;
    }));
    EXPECT_FALSE(healthy(node));
    fs::remove_all(node.data_dir);
    const child_process again({node.argv, folder.path() / "again.log"});
    EXPECT_TRUE(eventually([&] { return healthy(node); })) << name;
  }
}

TEST(Init, RefusesAHostWithAMajorityAndListensOnIpv6ForIpv6Hosts) {
  const scratch_folder folder;
  std::vector<std::string> init{"init", "--dir",      folder.path(), "--origins", "o1,o2,o3",       "--sites",
                                "5",    "--machines", "1",           "--hosts",   "fd00::1,fd00::2"};
  EXPECT_THAT(run_program(init).output, HasSubstr("could hold a majority"));
  EXPECT_TRUE(fs::is_empty(folder.path()));
  init.emplace_back("--shared-hosts");
  ASSERT_EQ(run_program(init).status, 0);
  EXPECT_EQ(cluster::read_settings_file(folder.path() / "touchline.toml").listen, "::");
}

TEST(Init, TheServiceRefusesADataDirThatItCannotUseUnlessItHasDataAlready) {
  const scratch_folder folder;
  const std::string host = fmt::format("127.{}.{}.1", 1 + util::random_u64() % 199, util::random_u64() % 250);
  ASSERT_EQ(run_program({"init", "--dir", folder.path(), "--port", "17900", "--origins",
                         fmt::format("{0},{0},{0}", host), "--site", "london=" + host, "--data-dir",
                         folder.path() / "wanted"})
                .status,
            0);
  EXPECT_THAT(util::read_file(TOUCHLINE_SOURCE_DIR "/packaging/touchline.service.in"),
              HasSubstr("touchline start --as-service "));
  const auto service_says = [&](const std::string& data_dir, const std::string& words) {
    const fs::path log = folder.path() / "service.log";
    util::write_file(log, "");
    const child_process service(
        {program_with({"start", "--as-service", "--settings", folder.path() / "touchline.toml", "--data-dir",
                       folder.path() / data_dir, "--only", "london"}),
         log});
    EXPECT_TRUE(eventually([&] { return util::read_file(log).find(words) != std::string::npos; })) << words;
    return util::read_file(log);
  };
  service_says("state", "the service stores data only in");
  EXPECT_FALSE(fs::exists(folder.path() / "state"));
  fs::create_directories(folder.path() / "state/london-m0");
  EXPECT_THAT(service_says("state", "node started"), HasSubstr("data_dir is not used"));
  EXPECT_THAT(service_says("wanted/", "node started"), ::testing::Not(HasSubstr("data_dir is not used")));
}

TEST(Init, KeysLeavesOutARemovedMachinesHostButNotTheOneThatReplacesIt) {
  const scratch_folder folder;
  ASSERT_EQ(run_program({"init", "--dir", folder.path(), "--origins", "127.9.0.1,127.9.0.2,127.9.0.3",
                         "--site", "london=127.9.0.4,127.9.0.5"})
                .status,
            0);
  cluster::settings_file settings = cluster::read_settings_file(folder.path() / "touchline.toml");
  cluster::add_removed_nodes(settings, {"london-m0"});
  cluster::add_removed_nodes(settings, {});  // as by the map of an earlier backup
  cluster::add_removed_nodes(settings, {"london-m1"});
  EXPECT_THAT(run_program({"keys", "--dir", folder.path()}).output,
              HasSubstr("127.9.0.4, 127.9.0.5 got no new keys"));
  settings.nodes.at(0).host = "127.9.0.6";
  util::write_file(settings.path, to_toml(settings));
  EXPECT_THAT(run_program({"keys", "--dir", folder.path()}).output, HasSubstr("\n127.9.0.5 got no new keys"));
  EXPECT_TRUE(fs::exists(folder.path() / "hosts/127.9.0.6/keys/secrets.json"));
}

TEST(Init, ItsHostsEachStartTheirNodesAndStartRestartsOne) {
  const scratch_folder folder;
  const std::string network =
      fmt::format("127.{}.{}.", 1 + util::random_u64() % 199, util::random_u64() % 250);
  const std::vector<std::string> hosts{network + "1", network + "2", network + "3"};
  const std::string list = fmt::format("{}", fmt::join(hosts, ","));
  const std::vector<std::string> init{"init", "--dir",   folder.path(), "--origins", list,   "--sites",
                                      "4",    "--hosts", list,          "--port",    "17200"};
  ASSERT_EQ(run_program(init).status, 0);
  EXPECT_THAT(run_program(init).output, HasSubstr("exists"));

  const std::string settings = folder.path() / "touchline.toml";
  std::list<child_process> starts;
  for (const std::string& host : hosts) {
    starts.emplace_back(ctl::child_options{
        program_with({"start", "--settings", settings, "--host", host, "--data-dir", folder.path() / host}),
        folder.path() / (host + ".log")});
  }
  const cluster_file cluster = ctl::read_cluster_file(folder.path());
  const auto all_well = [&] { return run_program({"status", "--cluster", folder.path()}).status == 0; };
  ASSERT_TRUE(eventually(all_well, 120000));
  EXPECT_TRUE(fs::exists(folder.path() / hosts[2] / "s3-m0"));

  const auto newest_pid = [&] {
    pid_t pid = 0;
    eventually(
        [&] { return static_cast<bool>(std::ifstream(folder.path() / hosts[2] / "s3-m0.pid") >> pid); });
    return pid;
  };
  const pid_t victim = newest_pid();
  ASSERT_GT(victim, 0);
  kill(victim, SIGKILL);
  EXPECT_TRUE(eventually([&] { return newest_pid() != victim && healthy(cluster.node("s3-m0")); }));
  EXPECT_THAT(run_program({"start", "--settings", settings, "--host", "elsewhere"}).output,
              HasSubstr("no node on"));
}

}  // namespace
}  // namespace touchline::testing
