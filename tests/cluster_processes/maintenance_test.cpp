#include <csignal>
#include <future>

#include "build_paths.h"
#include "ctl/child_process.h"
#include "ctl/rolling_restart.h"
#include "support/live_match.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ctl::process_role;

/// Runs a command of the program against the cluster, and gives its exit status.
int operate(const running_cluster& cluster, std::vector<std::string> words) {
  words.insert(words.begin(), TOUCHLINE_PROGRAM);
  words.insert(words.end(), {"--cluster", cluster.dir(), "--timeout", "90"});
  return ctl::child_process({.argv = words}).wait();
}

util::json map_entry(const running_cluster& cluster, const std::string& name) {
  const util::json map = cluster.ask_origins("GET", "/v1/cluster", cluster.file().operator_token).json();
  const auto found = std::ranges::find(
      map.at("nodes"), name, [](const util::json& node) { return node.at("name").get<std::string>(); });
  return found == map.at("nodes").end() ? util::json() : *found;
}

TEST(maintenance, a_drained_machine_can_be_stopped_and_put_back) {
  running_cluster cluster(3, 2);
  live_match match(cluster);
  match.place_viewers({"s1-m0"});
  ASSERT_EQ(operate(cluster, {"drain", "s1-m0"}), 0);
  EXPECT_EQ(map_entry(cluster, "s1-m0").at("shards"), 0);
  EXPECT_NE(cluster.node_at(match.viewers.front().url()), "s1-m0");

  cluster.kill("s1-m0");
  ASSERT_TRUE(match.play(2));
  cluster.restart("s1-m0");
  ASSERT_EQ(operate(cluster, {"undrain", "s1-m0"}), 0);
  match.place_viewers({"s1-m0"});
  ASSERT_TRUE(match.play(2));
  EXPECT_EQ(match.total(&loyal_viewer::failures), 0);

  EXPECT_EQ(operate(cluster, {"drain", "nowhere"}), 2);
  EXPECT_EQ(http("POST", cluster.url("origin0") + "/v1/cluster/sites/s0/drain", "wrong token").status, 401);
}

TEST(maintenance, a_stock_player_counts_against_a_drain_until_it_leaves) {
  running_cluster cluster(3, 1);
  cluster.create_match("final");
  cluster.publish_segment("final", 0, "video");
  const std::string url = cluster.join("s0-m0", "final").at("urls").at(0);
  const std::string machine = cluster.node_at(url);
  ctl::maintenance steps(cluster.file(), {.for_viewers_ms = 2500});
  steps.drain({machine});
  ASSERT_TRUE(eventually([&] {
    return http("GET", url + "/live.m3u8").status == 200 && http("GET", url + "/0.m4s").status == 307;
  }));
  EXPECT_TRUE(eventually([&] { return steps.drain({machine}) == 1; }, 20'000));
  EXPECT_EQ(http("DELETE", url).status, 204);
  EXPECT_TRUE(eventually([&] { return steps.drain({machine}) == 0; }));
}

TEST(maintenance, a_load_balancer_can_tell_a_drained_or_unhealthy_edge_with_any_method) {
  running_cluster cluster(3, 1);
  const auto status = [&](const char* verb, const char* path) {
    return http(verb, cluster.url("s0-m0") + path).status;
  };
  const auto comes_to = [&](int health, int readiness) {
    return eventually([&] {
      return status("GET", "/healthz") == health && status("OPTIONS", "/healthz") == health &&
             status("GET", "/readyz") == readiness && status("OPTIONS", "/readyz") == readiness &&
             status("OPTIONS", "/") == readiness;
    });
  };
  EXPECT_TRUE(comes_to(200, 200));
  ASSERT_EQ(operate(cluster, {"drain", "s0-m0"}), 0);
  EXPECT_TRUE(comes_to(200, 503));
  ASSERT_EQ(operate(cluster, {"undrain", "s0-m0"}), 0);
  EXPECT_TRUE(comes_to(200, 200));
  for (const std::string& origin : cluster.file().names(process_role::origin)) {
    cluster.kill(origin);
  }
  EXPECT_TRUE(comes_to(503, 200)) << "no other site has the feed either";
  cluster.kill("s1-m0");
  cluster.kill("s2-m0");
  EXPECT_TRUE(comes_to(503, 503)) << "it is cut off";
}

TEST(maintenance, commands_that_timed_out_at_a_frozen_origin_undo_nothing_when_it_wakes) {
  running_cluster cluster(3, 1);
  const std::string& token = cluster.file().operator_token;
  const auto command = [&](const char* origin, const std::string& path, millis timeout_ms = 10'000) {
    return http("POST", cluster.url(origin) + "/v1/cluster/machines/" + path, token, {}, {}, timeout_ms)
        .status;
  };
  const std::string after = "?after=" + util::dump(cluster.operate("origin1", "/v1/cluster").json()["epoch"]);
  cluster.signal("origin0", SIGSTOP);
  EXPECT_EQ(command("origin0", "s0-m0/drain", 100), 0);
  // These two stay connected, as they would behind a proxy.
  auto unordered = std::async(std::launch::async, [&] { return command("origin0", "s1-m0/drain"); });
  auto ordered = std::async(std::launch::async, [&] { return command("origin0", "s2-m0/drain" + after); });
  std::this_thread::sleep_for(std::chrono::seconds(1));
  for (const std::string machine : {"s0-m0", "s1-m0", "s2-m0"}) {
    EXPECT_TRUE(eventually([&] { return command("origin1", machine + "/undrain") == 200; }));
  }
  cluster.signal("origin0", SIGCONT);
  EXPECT_EQ(unordered.get(), 503);
  EXPECT_EQ(ordered.get(), 409);
  for (const std::string machine : {"s0-m0", "s1-m0", "s2-m0"}) {
    EXPECT_EQ(map_entry(cluster, machine).at("state"), "active") << machine;
  }
}

TEST(maintenance, a_site_is_added_and_another_removed_and_preferences_stay) {
  running_cluster cluster(2, 1);
  live_match match(cluster);
  match.place_viewers({"s1-m0"});
  const std::string choice = R"({"language":"es","stats":"radar","sponsor":"kestrel"})";
  ASSERT_EQ(put_preferences(match.viewers.front().url(), choice).status, 200);

  const std::string host = cluster.file().node("s0-m0").host;
  ctl::child_process init({.argv = {TOUCHLINE_PROGRAM, "init", "--dir", cluster.dir(), "--add", "--site",
                                    fmt::format("lisbon={}@5,5", host)}});
  ASSERT_EQ(init.wait(), 0);
  const ctl::node_record added = ctl::read_cluster_file(cluster.dir()).node("lisbon-m0");
  const ctl::child_process process({.argv = added.argv, .log = cluster.log_file(added.name)});
  const auto asks_for_add = [&] {
    return cluster.operate("origin0", "/v1/status").body.find("run 'touchline add'") != std::string::npos;
  };
  EXPECT_TRUE(eventually(asks_for_add));
  ASSERT_EQ(operate(cluster, {"add"}), 0);
  EXPECT_TRUE(eventually(std::not_fn(asks_for_add)));
  EXPECT_TRUE(eventually([&] { return map_entry(cluster, "lisbon-m0").at("shards") > 0; }));

  ASSERT_EQ(operate(cluster, {"remove", "s1"}), 0);
  EXPECT_EQ(map_entry(cluster, "s1-m0").at("state"), "removed");
  cluster.kill("s1-m0");
  ASSERT_TRUE(match.play(2));
  const std::string path = http::split_url(match.viewers.front().url()).target;
  EXPECT_EQ(http("GET", added.url + path + "/preferences").json().at("sponsor"), "kestrel");
  EXPECT_EQ(match.total(&loyal_viewer::failures), 0);
}

TEST(maintenance, a_rolling_restart_stops_no_origin_host_while_an_etcd_member_is_away) {
  running_cluster cluster(2, 1);
  ctl::name_list restarted;
  const ctl::rolling_restart roll{.restart =
                                      [&](const std::string& name) {
                                        restarted.push_back(name);
                                        cluster.kill("etcd2");
                                      },
                                  .report = [](const std::string&) {}};
  ctl::maintenance steps(cluster.file(), {.timeout_ms = 10'000});
  EXPECT_THROW(roll.run(steps, cluster.file()), std::runtime_error);
  EXPECT_EQ(restarted, ctl::name_list{"etcd0"});
  const outcome shown = run_program({"status", "--cluster", cluster.dir()});
  EXPECT_EQ(shown.status, 1);
  EXPECT_NE(shown.output.find("etcd2: NOT HEALTHY"), std::string::npos) << shown.output;
}

TEST(maintenance, a_rolling_restart_undoes_no_drain_but_its_own) {
  const running_cluster cluster(3, 2);
  const ctl::rolling_restart roll{
      .restart =
          [&](const std::string& name) {
            EXPECT_NE(name, "s0-m0");
            if (name == "etcd0" || name == "s1-m0") {
              EXPECT_EQ(operate(cluster, {"drain", name == "etcd0" ? "s0-m0" : name}), 0);
            }
          },
      .report = [](const std::string&) {}};
  ctl::maintenance steps(cluster.file(), {});
  EXPECT_EQ(roll.run(steps, cluster.file()), (ctl::name_list{"s1-m0", "s0-m0"}));
  EXPECT_EQ(steps.machines_in_state("draining"), (ctl::name_list{"s0-m0", "s1-m0"}));
  EXPECT_NE(cluster.operate("s0-m0", "/metrics").body.find("\ntouchline_capacity 0\n"), std::string::npos);
}

TEST(maintenance, a_rolling_restart_of_everything_fails_no_request) {
  running_cluster cluster(3, 2);
  live_match match(cluster);
  match.place_viewers(cluster.file().names(process_role::edge));
  std::set<std::string> restarted;
  const ctl::rolling_restart roll{.at_once = 2,
                                  .restart =
                                      [&](const std::string& name) {
                                        cluster.kill(name);
                                        EXPECT_TRUE(match.play(1));
                                        cluster.restart(name);
                                        restarted.insert(name);
                                      },
                                  .report = [](const std::string&) {}};
  ctl::maintenance steps(cluster.file(), {});
  roll.run(steps, cluster.file());
  ASSERT_TRUE(match.play(1));
  EXPECT_EQ(restarted.size(), cluster.file().nodes.size());
  EXPECT_EQ(match.total(&loyal_viewer::failures), 0);
  EXPECT_EQ(match.total(&loyal_viewer::plain), 0);
}

}  // namespace
}  // namespace touchline::testing
