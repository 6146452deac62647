// Commands that are interrupted, repeated, run at once, or run on files that are out of date.
#include <gmock/gmock.h>

#include <csignal>
#include <list>

#include "build_paths.h"
#include "cluster/config/certificates.h"
#include "cluster/config/settings_file.h"
#include "support/program.h"
#include "support/running_cluster.h"
#include "util/file_lock.h"

namespace touchline::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class OperatorsFolder : public ::testing::Test {
 protected:
  OperatorsFolder() { EXPECT_EQ(init().status, 0); }

  [[nodiscard]] outcome init() const {
    return run_program({"init", "--dir", live, "--port", "17600", "--origins",
                        fmt::format("{0}1,{0}2,{0}3", network), "--site", "london=a1"});
  }
  static std::vector<std::string> rotation(const fs::path& dir, const std::string& secret,
                                           const std::string& step) {
    return {"rotate", "--cluster", dir, secret, step, "--force"};
  }
  static util::json secrets_in(const fs::path& dir) {
    return util::json::parse(util::read_file(dir / "keys/secrets.json"));
  }

  /// `rotate` calls the origins, so they are at addresses of this machine where nothing listens.
  std::string network = fmt::format("127.{}.{}.", 1 + util::random_u64() % 199, util::random_u64() % 250);
  scratch_folder folder;
  fs::path live = folder.path() / "live";
};

TEST(Init, RequiresALinksRateForHostsThatViewersCanReach) {
  const auto init = [](std::vector<std::string> words) {
    const scratch_folder folder;
    words.insert(words.begin(), {"init", "--dir", folder.path(), "--origins", "o1,o2,o3", "--site"});
    return run_program(words).status;
  };
  EXPECT_EQ(init({"a=192.0.2.1"}), 2);
  EXPECT_EQ(init({"a=a1", "--shared-url", "https://live.pitchside.tv"}), 2);
  EXPECT_EQ(init({"a=a1.pitchside.tv"}), 2);
  EXPECT_EQ(init({"a=192.0.2.1", "--link-mbit-s", "1000"}), 0);
  EXPECT_EQ(init({"a=192.0.2.1", "--link-mbit-s", "0"}), 0);
  EXPECT_EQ(init({"a=10.0.0.1"}), 0);
}

TEST_F(OperatorsFolder, RotationsAtOnceAreAllRecorded) {
  const std::vector<std::string> secrets{"member_secret", "session_key", "mesh_key", "operator_token",
                                         "publisher_token"};
  std::list<ctl::child_process> commands;
  for (const std::string& secret : secrets) {
    commands.emplace_back(ctl::child_options{program_with(rotation(live, secret, "start"))});
  }
  for (ctl::child_process& command : commands) {
    EXPECT_EQ(command.wait(), 0);
  }
  EXPECT_EQ(secrets_in(live).at("rotating").size(), secrets.size());
}

TEST_F(OperatorsFolder, AStepThatStoppedHalfWayIsCompletedByItsRepeat) {
  const fs::path in_the_way = live / "hosts" / (network + "2") / "keys/secrets.json.draft";
  for (const char* step : {"start", "switch", "finish"}) {
    fs::create_directory(in_the_way);
    ASSERT_EQ(run_program(rotation(live, "operator_token", step)).status, 2);
    fs::remove(in_the_way);
    ASSERT_EQ(run_program(rotation(live, "operator_token", step)).status, 0) << step;
    EXPECT_EQ(secrets_in(live / "hosts" / (network + "3")).at("generation"),
              secrets_in(live).at("generation"));
    EXPECT_EQ(secrets_in(live).at("operator_token"), ctl::read_cluster_file(live).operator_token);
  }
  EXPECT_THAT(run_program(rotation(live, "operator_token", "finish")).output, HasSubstr("is 'start'"));
}

TEST_F(OperatorsFolder, ARotationInACopyLeavesTheOriginalAlone) {
  const util::json before = secrets_in(live);
  fs::copy(live, folder.path() / "copy", fs::copy_options::recursive);
  ASSERT_EQ(run_program(rotation(folder.path() / "copy", "mesh_key", "start")).status, 0);
  EXPECT_EQ(secrets_in(live), before);
  EXPECT_NE(secrets_in(folder.path() / "copy"), before);
}

TEST_F(OperatorsFolder, InitCanBeRepeated) {
  const util::json before = secrets_in(live);
  fs::remove(live / "cluster.json");
  ASSERT_EQ(init().status, 0);
  EXPECT_EQ(secrets_in(live), before);

  std::vector<std::string> add{"init", "--dir", live, "--add", "--site", "lisbon=d1,d2", "--shared-hosts"};
  for (int time = 0; time < 2; ++time) {
    ASSERT_EQ(run_program(add).status, 0);
    EXPECT_EQ(ctl::read_cluster_file(live).machines_of("lisbon").size(), 2U);
  }
  ASSERT_EQ(run_program({"init", "--dir", live, "--add", "--site", "oslo=c1", "--shared-hosts"}).status, 0);
  ASSERT_EQ(run_program(add).status, 0);
  add.emplace_back("--again");
  ASSERT_EQ(run_program(add).status, 0);
  EXPECT_EQ(ctl::read_cluster_file(live).machines_of("lisbon").size(), 4U);
}

TEST_F(OperatorsFolder, InitThatStoppedAfterTheKeysStartsAfresh) {
  live = folder.path() / "other";
  const fs::path in_the_way = live / "keys" / ("https-" + network + "2.key.draft");
  fs::create_directories(in_the_way);
  ASSERT_EQ(init().status, 2);
  fs::remove(in_the_way);
  EXPECT_EQ(init().status, 0);
}

TEST_F(OperatorsFolder, InitRefusesAFolderThatAnotherIsWriting) {
  live = folder.path() / "other";
  fs::create_directory(live);
  const util::file_lock other(live, {}, "");
  EXPECT_THAT(init().output, HasSubstr("in use"));
  EXPECT_TRUE(fs::is_empty(live));
}

TEST_F(OperatorsFolder, OutputThatCouldNotBeWrittenIsAFailure) {
  EXPECT_EQ(ctl::child_process({program_with({"token", "monitor", "--cluster", live}), "/dev/full"}).wait(),
            2);
}

TEST(Start, RefusesNodesThatAnotherIsRunning) {
  const scratch_folder folder;
  const std::string host = fmt::format("127.{}.{}.1", 1 + util::random_u64() % 199, util::random_u64() % 250);
  ASSERT_EQ(run_program({"init", "--dir", folder.path(), "--port", "17500", "--origins",
                         fmt::format("{0},{0},{0}", host), "--site", "london=" + host})
                .status,
            0);
  const std::vector<std::string> start{"start", "--settings", folder.path() / "touchline.toml", "--only",
                                       "london"};
  const ctl::child_process first({program_with(start), folder.path() / "first.log"});
  const fs::path pid_file = folder.path() / "data/london-m0.pid";
  ASSERT_TRUE(eventually([&] { return fs::exists(pid_file) && !fs::is_empty(pid_file); }));
  const std::string pid = util::read_file(pid_file);
  ctl::child_process second({program_with(start), folder.path() / "second.log"});
  ASSERT_TRUE(eventually([&] { return !second.running(); }));
  EXPECT_THAT(util::read_file(folder.path() / "second.log"), HasSubstr("another 'touchline start'"));
  EXPECT_EQ(util::read_file(pid_file), pid);
}

class Commands : public ::testing::Test {
 protected:
  [[nodiscard]] outcome run(std::vector<std::string> words) const {
    words.insert(words.end(), {"--cluster", cluster.dir()});
    return run_program(words);
  }
  [[nodiscard]] util::json entry(std::size_t id) const {
    return cluster.ask_origins("GET", "/v1/cluster", cluster.file().operator_token).json().at("nodes").at(id);
  }

  running_cluster cluster{3, 1};
};

TEST_F(Commands, ADrainOfEverythingDrainsNothing) {
  EXPECT_THAT(run({"drain", "s0", "s1", "s2"}).output, HasSubstr("No active machine would be left"));
  EXPECT_EQ(entry(0).at("state"), "active");
}

TEST_F(Commands, AChangeOfAddressWorksAsTheManualSaysAndOutlastsARestoreFromOldSettings) {
  const fs::path old_settings = cluster.dir() / "old.toml";
  fs::copy(cluster.file().settings_file, old_settings);
  ASSERT_EQ(run({"drain", "s0-m0"}).status, 0);
  cluster::settings_file settings = cluster::read_settings_file(old_settings);
  settings.nodes.at(0).port += 500;
  util::write_file(cluster.file().settings_file, to_toml(settings));
  const std::string url = settings.url_of(settings.nodes.at(0));
  cluster.restart("s0-m0");
  EXPECT_THAT(run({"add"}).output, HasSubstr("At a new address: s0-m0"));
  ASSERT_EQ(run({"undrain", "s0-m0", "--timeout", "60"}).status, 0);
  EXPECT_EQ(ctl::read_cluster_file(cluster.dir()).node("s0-m0").url, url);

  const std::string backup = cluster.dir() / "backup";
  ASSERT_EQ(run_program({"init", "--dir", cluster.dir(), "--add", "--site", "s0=127.0.0.1", "--shared-hosts"})
                .status,
            0);
  ASSERT_EQ(run({"add", "--no-wait"}).status, 0);
  ASSERT_EQ(run({"backup", backup}).status, 0);
  const std::vector<ctl::node_record> nodes = cluster.file().nodes;
  std::ranges::for_each(nodes, [&](const auto& node) { cluster.kill(node.name); });
  const outcome restored = run_program({"restore", "--settings", old_settings, backup});
  ASSERT_EQ(restored.status, 0) << restored.output;
  fs::copy(old_settings, cluster.file().settings_file, fs::copy_options::overwrite_existing);
  for (const ctl::node_record& node : nodes) {
    if (node.role != ctl::process_role::edge) {
      cluster.restart(node.name);
    }
  }
  EXPECT_EQ(entry(0).at("url"), url);
}

TEST_F(Commands, TheClusterIsHealthyWithoutAMachineThatWasRemoved) {
  ASSERT_EQ(run({"remove", "s2"}).status, 0);
  cluster.restart("s2-m0");
  EXPECT_TRUE(cluster.wait_until_healthy(30'000));
  EXPECT_FALSE(cluster.running("s2-m0"));
}

TEST_F(Commands, EveryRemovedMachineIsStoppedAtOnce) {
  ASSERT_EQ(run({"remove", "s1", "s2"}).status, 0);
  cluster.restart("s1-m0");
  cluster.restart("s2-m0");
  cluster.wait_until_healthy(30'000, [this] { return !cluster.running("s1-m0"); });
  EXPECT_FALSE(cluster.running("s2-m0"));
}

TEST_F(Commands, ADrainedEdgeIsLabelledForPrometheus) {
  ASSERT_EQ(run({"drain", "s2"}).status, 0);
  std::vector<std::string> drained;
  for (const util::json& group : cluster.operate("origin0", "/v1/cluster/targets").json()) {
    if (group["labels"].contains("drained")) {
      drained.push_back(group["labels"]["node"]);
    }
  }
  EXPECT_THAT(drained, ::testing::ElementsAre("s2-m0"));
}

TEST_F(Commands, AnInterruptedRehearsalUndrainsOnlyWhatItDrained) {
  ASSERT_EQ(run({"drain", "s0"}).status, 0);
  const fs::path scenario = cluster.dir() / "drain.toml";
  util::write_file(scenario, R"(name = "drain"
seed = 1
duration_s = 500
network = { sites = 3, machines_per_site = 1, capacity = 100 }
match = { cost = 10 }
audience = { viewers = [[0, 0], [2, 6]] }
happening = [{ at_s = 1, do = "drain", target = "site:0", for_s = 1 }, { at_s = 3, do = "drain", target = "site:1" }]
)");
  ctl::child_process rehearsal({program_with(
      {"rehearse", scenario, "--cluster", cluster.dir(), "--report", cluster.dir() / "report.json"})});
  ASSERT_TRUE(eventually([&] { return entry(1).at("state") == "draining"; }));
  rehearsal.signal(SIGINT);
  rehearsal.wait();
  EXPECT_EQ(entry(0).at("state"), "draining");
  EXPECT_EQ(entry(1).at("state"), "active");
}

TEST(PublicCertificate, CommandsTrustItBesideTheClustersOwn) {
  running_cluster cluster({.sites = 1, .machines = 1, .capacity = 100, .https = true});
  const fs::path authorities = cluster.dir() / "authorities";
  fs::create_directory(authorities);
  const fs::path key = cluster.dir() / "public.key";
  ASSERT_EQ(ctl::child_process({{"openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj",
                                 "/CN=Public", "-keyout", key, "-out", authorities / "public.pem"}})
                .wait(),
            0);
  const cluster::certified_key authority{util::read_file(authorities / "public.pem"), util::read_file(key)};
  ASSERT_EQ(ctl::child_process({{"openssl", "rehash", authorities}}).wait(), 0);
  cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  cluster::node_section& edge = settings.nodes.at(0);
  const cluster::certified_key issued = cluster::issue_certificate(authority, {edge.host});
  util::write_file(edge.certificate_file = cluster.dir() / "edge.pem", issued.certificate);
  util::write_file(edge.key_file = cluster.dir() / "edge.key", issued.key);
  util::write_file(settings.path, to_toml(settings));
  cluster.restart("s0-m0");

  const auto undrain = [&](const fs::path& trusted, const char* timeout_s) {
    return ctl::child_process({{"env", "SSL_CERT_DIR=" + trusted.string(), TOUCHLINE_PROGRAM, "undrain",
                                "s0-m0", "--cluster", cluster.dir(), "--timeout", timeout_s}})
        .wait();
  };
  EXPECT_EQ(undrain(authorities, "60"), 0);
  EXPECT_EQ(undrain(cluster.dir(), "1"), 2);
}

}  // namespace
}  // namespace touchline::testing
