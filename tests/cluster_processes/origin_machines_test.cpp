// Origin machines are added, moved and removed while a match is played, and five of them fail in pairs.
#include <gmock/gmock.h>

#include <future>

#include "cluster/config/settings_file.h"
#include "faults/disks.h"
#include "support/live_match.h"
#include "support/outside_etcd.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

class origin_machines : public ::testing::Test {
 protected:
  explicit origin_machines(std::uint32_t regions = 0)
      : cluster({.sites = 3, .machines = 1, .regions = regions}) {}

  outcome run(std::vector<std::string> words) const {
    words.insert(words.end(), {"--cluster", cluster.dir(), "--timeout", "90"});
    return run_program(std::move(words));
  }
  [[nodiscard]] ctl::node_record listed(const std::string& name) const {
    return ctl::read_cluster_file(cluster.dir()).node(name);
  }
  void start_fourth() {
    for (const char* name : {"etcd3", "origin3"}) {
      fourth.emplace_back(ctl::child_options{.argv = listed(name).argv, .log = cluster.log_file(name)});
    }
  }
  [[nodiscard]] bool logs(const std::string& name, std::string_view text) const {
    return eventually(
        [&] { return util::read_file(cluster.log_file(name)).find(text) != std::string::npos; });
  }
  /// The same last bytes as the cluster's own hosts have, so that clusters still cannot collide.
  [[nodiscard]] std::string new_host(int network) const {
    const std::string host = cluster.file().node("origin0").host;
    return fmt::format("127.{}{}", network, host.substr(host.find('.', 4)));
  }
  void add_fourth(const std::string& region = "us") {
    const outcome added = run_program({"init", "--dir", cluster.dir(), "--add", "--shared-hosts", "--origins",
                                       region + "=" + new_host(250), "--origin-rtt-ms", "30"});
    ASSERT_EQ(added.status, 0) << added.output;
    start_fourth();
    ASSERT_EQ(run({"add"}).status, 0);
  }

  running_cluster cluster;
  live_match match{cluster};
  std::list<ctl::child_process> fourth;
};

TEST_F(origin_machines, one_is_added_and_moved_and_another_removed_during_a_match) {
  match.place_viewers({"s1-m0"});
  EXPECT_THAT(run({"remove", "origin1"}).output, HasSubstr("Add another first"));
  const std::string old_settings = util::read_file(cluster.file().settings_file);
  ASSERT_NO_FATAL_FAILURE(add_fourth());
  ASSERT_TRUE(match.play(2));

  fourth.clear();
  cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  settings.nodes.rbegin()[0].host = settings.nodes.rbegin()[1].host = new_host(251);
  util::write_file(settings.path, to_toml(settings));
  ASSERT_EQ(run_program({"keys", "--dir", cluster.dir()}).status, 0);
  EXPECT_NE(run_program({"add", "--cluster", cluster.dir(), "--timeout", "2"}).status, 0)
      << "it is not running";
  start_fourth();
  ASSERT_EQ(run({"add"}).status, 0);
  ASSERT_TRUE(
      eventually([&] { return http("GET", listed("origin3").url + "/healthz").status == 200; }, 60'000));

  const outcome removed = run({"remove", "origin1"});
  ASSERT_EQ(removed.status, 0) << removed.output;
  EXPECT_THAT(http("GET", cluster.url("origin1") + "/healthz").body, HasSubstr("removed for good"));
  EXPECT_EQ(run({"remove", "origin1"}).status, 0);

  // The first hosts have yet to get the new settings. Their members must still know who votes.
  util::write_file(settings.path, old_settings);
  cluster.kill("origin1");
  ASSERT_EQ(faults::wipe_disk(cluster.file().node("origin1").data_dir), "");
  cluster.restart("etcd1");
  EXPECT_TRUE(logs("etcd1", "removed for good"));
  cluster.kill("origin0");
  cluster.kill("etcd0");
  ASSERT_TRUE(match.play(2)) << "origin2 and origin3 are a majority";
  cluster.restart("etcd0");
  cluster.restart("origin0");
  EXPECT_TRUE(
      eventually([&] { return http("GET", cluster.url("origin0") + "/healthz").status == 200; }, 60'000));
  EXPECT_EQ(match.total(&loyal_viewer::failures), 0);
}

TEST_F(origin_machines, two_are_removed_at_once) {
  ASSERT_NO_FATAL_FAILURE(add_fourth());
  EXPECT_THAT(run_program({"init", "--dir", cluster.dir(), "--add", "--shared-hosts", "--origins",
                           "us=" + new_host(251)})
                  .output,
              HasSubstr("now has 5 origins"));
  for (const char* name : {"etcd4", "origin4"}) {
    fourth.emplace_back(ctl::child_options{.argv = listed(name).argv, .log = cluster.log_file(name)});
  }
  ASSERT_EQ(run({"add"}).status, 0);
  auto other = std::async(std::launch::async, [this] { return run({"remove", "origin3"}); });
  for (const outcome& removed : {run({"remove", "origin4"}), other.get()}) {
    EXPECT_EQ(removed.status, 0) << removed.output;
  }
  EXPECT_EQ(ctl::read_cluster_file(cluster.dir()).nodes.size(), cluster.file().nodes.size());
  EXPECT_TRUE(match.play(1));
}

TEST_F(origin_machines, a_backup_is_restored_on_the_origins_that_the_settings_now_have) {
  const std::string backup = cluster.dir() / "backup";
  ASSERT_EQ(run_program({"backup", backup, "--cluster", cluster.dir()}).status, 0);
  ASSERT_NO_FATAL_FAILURE(add_fourth());
  ASSERT_EQ(run({"remove", "origin1"}).status, 0);
  fourth.clear();
  const std::vector<ctl::node_record> nodes = cluster.file().nodes;
  std::ranges::for_each(nodes, [&](const auto& node) { cluster.kill(node.name); });

  const outcome restored = run_program({"restore", "--settings", cluster.file().settings_file, backup});
  ASSERT_EQ(restored.status, 0) << restored.output;
  start_fourth();
  for (const char* name : {"etcd0", "etcd2", "origin0", "origin2", "s0-m0", "s1-m0", "s2-m0"}) {
    cluster.restart(name);
  }
  ASSERT_TRUE(
      eventually([&] { return http("GET", listed("origin3").url + "/healthz").status == 200; }, 60'000));
  cluster.kill("origin0");
  cluster.kill("etcd0");
  cluster.publish_segment("final", 1, "after the restore");
}

class three_regions : public origin_machines {
 protected:
  three_regions() : origin_machines(3) {}
};

TEST_F(three_regions, one_is_lost_while_its_origin_is_being_replaced) {
  const cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  ASSERT_NO_FATAL_FAILURE(
      add_fourth(std::ranges::find(settings.nodes, "origin0", &cluster::node_section::name)->region));
  fourth.clear();
  cluster.kill("origin0");
  cluster.kill("etcd0");
  ASSERT_TRUE(match.play(1));

  start_fourth();
  ASSERT_TRUE(
      eventually([&] { return http("GET", listed("origin3").url + "/healthz").status == 200; }, 60'000));
  const outcome removed = run({"remove", "origin0"});
  ASSERT_EQ(removed.status, 0) << removed.output;
  cluster.kill("origin1");
  cluster.kill("etcd1");
  EXPECT_TRUE(match.play(1)) << "origin2 and origin3 are a majority";
}

TEST_F(three_regions, writes_that_only_the_standby_still_has_are_recovered) {
  const cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  ASSERT_NO_FATAL_FAILURE(
      add_fourth(std::ranges::find(settings.nodes, "origin0", &cluster::node_section::name)->region));
  const auto follow_survivor = [&](const char* member) {
    EXPECT_EQ(run_program({"recover", "follow-survivor", listed(member).data_dir}).status, 0);
  };
  cluster.kill("etcd0");
  cluster.create_match("confirmed");
  ASSERT_TRUE(match.play(1));
  for (const char* member : {"etcd1", "etcd2"}) {
    cluster.kill(member);
    ASSERT_EQ(faults::wipe_disk(listed(member).data_dir), "");
  }
  cluster.restart("etcd1");
  cluster.restart("etcd2");
  follow_survivor("etcd1");
  follow_survivor("etcd0");
  cluster.restart("etcd0");
  ASSERT_TRUE(logs("etcd0", "for etcd3 too"));
  follow_survivor("etcd3");
  const auto supervise = [&] {
    ASSERT_TRUE(eventually([&] { return !fourth.front().running(); }, 60'000));
    fourth.emplace_front(ctl::child_options{.argv = listed("etcd3").argv, .log = cluster.log_file("etcd3")});
  };
  ASSERT_NO_FATAL_FAILURE(supervise()) << "to show its log";
  ASSERT_NO_FATAL_FAILURE(supervise()) << "to give up its vote, once the others have joined it";
  EXPECT_THAT(cluster.ask_origins("GET", "/v1/matches", cluster.file().operator_token).body,
              HasSubstr("confirmed"));
  EXPECT_TRUE(match.play(1));
}

TEST_F(three_regions, a_standby_whose_etcd_member_is_full_joins_again_empty) {
  const cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  ::setenv("ETCD_QUOTA_BACKEND_BYTES", "2000000", 1);  // NOLINT(concurrency-mt-unsafe)
  add_fourth(std::ranges::find(settings.nodes, "origin0", &cluster::node_section::name)->region);
  ::unsetenv("ETCD_QUOTA_BACKEND_BYTES");  // NOLINT(concurrency-mt-unsafe)
  ASSERT_FALSE(HasFatalFailure());
  const auto access = cluster::load_node_settings(settings.path, "etcd0").etcd;
  const auto ask_etcd = [&](const char* target, const util::json& body) {
    return call_etcd(cluster.url("etcd0"), target, body,
                     {http::make_tls_client(access.ca_file, access.certificate_file, access.key_file)});
  };
  const auto standby_id = [&] {
    util::json list = ask_etcd("/v3/cluster/member/list", util::json::object());
    for (const util::json& member : list["members"]) {
      if (member.contains("isLearner") && member.contains("name")) {
        return member.value("ID", "");
      }
    }
    return std::string();
  };
  const std::string first_id = standby_id();
  ASSERT_NE(first_id, "");
  ASSERT_TRUE(eventually(
      [&] { return ask_etcd("/v3/kv/put", etcd_put("overwritten", std::string(200'000, 'x'))).is_null(); }));

  ASSERT_TRUE(eventually([&] { return !fourth.front().running(); }));
  fourth.emplace_front(ctl::child_options{.argv = listed("etcd3").argv, .log = cluster.log_file("etcd3")});
  EXPECT_TRUE(eventually([&] { return !standby_id().empty() && standby_id() != first_id; }, 60'000));
  cluster.wait_until_healthy();
  EXPECT_TRUE(match.play(2));
}

TEST_F(three_regions, a_lost_standby_is_removed_while_its_successor_waits_to_join) {
  const cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  const std::string region =
      std::ranges::find(settings.nodes, "origin0", &cluster::node_section::name)->region;
  ASSERT_NO_FATAL_FAILURE(add_fourth(region));
  fourth.clear();
  cluster.kill("origin0");
  cluster.kill("etcd0");
  const auto becomes = [&](const char* kind, const char* name, const char* state) {
    return eventually([&] {
      const answer status = cluster.operate("origin1", "/v1/status");
      return status.status == 200 && std::ranges::any_of(status.json().at(kind), [&](const util::json& node) {
               return node.at("name") == name && node.at("state") == state;
             });
    });
  };
  ASSERT_TRUE(becomes("origins", "origin0", "down") && becomes("etcd", "etcd3", "down"));
  const outcome first = run({"remove", "origin0"});
  ASSERT_EQ(first.status, 0) << first.output;
  ASSERT_EQ(run_program({"init", "--dir", cluster.dir(), "--add", "--shared-hosts", "--origins",
                         region + "=" + new_host(251)})
                .status,
            0);
  for (const char* name : {"etcd4", "origin4"}) {
    fourth.emplace_back(ctl::child_options{.argv = listed(name).argv, .log = cluster.log_file(name)});
  }
  ASSERT_EQ(run({"add", "--no-wait"}).status, 0);
  ASSERT_TRUE(becomes("origins", "origin4", "unhealthy"));
  const outcome removed = run({"remove", "origin3"});
  EXPECT_EQ(removed.status, 0) << removed.output;
  EXPECT_TRUE(becomes("etcd", "etcd4", "ok"));
}

TEST(five_origins, go_on_without_a_region_and_after_a_power_loss_without_a_machine) {
  running_cluster cluster({.sites = 1, .machines = 1, .origins = 5, .regions = 3});
  const auto disk = [&](const std::string& name) { return cluster.file().node(name).data_dir; };
  cluster.create_match("final");
  const std::vector<std::string> region{"origin0", "etcd0", "origin3", "etcd3"};
  for (const std::string& name : region) {
    cluster.kill(name);
    ASSERT_EQ(faults::wipe_disk(disk(name)), "");
  }
  cluster.publish_segment("final", 0, "first");
  std::ranges::for_each(region, [&](const std::string& name) { cluster.restart(name); });
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.publish_segment("final", 1, "second");

  const std::vector<std::string> members = cluster.file().names(ctl::process_role::etcd);
  std::ranges::for_each(members, [&](const std::string& name) { cluster.kill(name); });
  cluster.kill("origin4");
  for (const std::string& name : std::span(members).first(4)) {  // a copy is as doubtful as a rebooted disk
    ASSERT_EQ(faults::remember_disk(disk(name)), "");
    ASSERT_EQ(faults::roll_disk_back(disk(name)), "");
    cluster.restart(name);
  }
  cluster.publish_segment("final", 2, "third");
}

}  // namespace
}  // namespace touchline::testing
