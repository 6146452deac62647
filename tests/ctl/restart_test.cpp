// `touchline restart` against origins that only record what they are told.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <list>
#include <mutex>

#include "ctl/protocol_upgrade.h"
#include "ctl/restart_lease.h"
#include "ctl/rolling_restart.h"
#include "http/http_server.h"
#include "rpc/protocol.h"
#include "support/io_harness.h"
#include "support/scratch_folder.h"

namespace touchline::ctl {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using util::json;

class Restart : public ::testing::Test {
 protected:
  void add_origin() {
    const http::http_server& server = servers.emplace_back(
        loop, http::http_server_options{.listen = "127.0.0.1:0"},
        [this, name = fmt::format("origin{}", servers.size() + 1)](const http::request& request,
                                                                   const http::response_handle& reply) {
          name == unreachable_host&& protocol > 1 && request.path == "/v1/status" ? reply.json(200, "{}")
                                                                                  : answer(request, reply);
        });
    file.nodes.push_back({.name = fmt::format("origin{}", servers.size()),
                          .role = process_role::origin,
                          .url = fmt::format("http://127.0.0.1:{}", server.port())});
  }
  void describe(const http::response_handle& reply) const {
    json nodes = json::array();
    for (const std::string& name : edges) {
      nodes.push_back({{"name", name},
                       {"role", "edge"},
                       {"site", "s"},
                       {"state", "active"},
                       {"shards", 0},
                       {"url", file.nodes.front().url}});
    }
    nodes[0].update(of_a);
    if (!silent_at.empty()) {
      nodes[0].update({{"silent", true}, {"url", silent_at}});
    }
    reply.json(
        200, util::dump(
                 {{"epoch", commands.size()}, {"sites", json::array({{{"name", "s"}}})}, {"nodes", nodes}}));
  }
  void answer(const http::request& request, const http::response_handle& reply) {
    const std::string path(request.path);
    if (path.starts_with("/v1") && !request.header("Authorization").ends_with(token)) {
      reply.problem(401, "The token is wrong.");
    } else if (path == "/v1/status" && !commands.empty() && statuses_refused > 0) {
      --statuses_refused;
      reply.problem(503, "This origin cannot read etcd.");
    } else if (request.verb == http::method::post && commands_refused > 0) {
      --commands_refused;
      reply.problem(503, "This origin cannot read etcd.");
    } else if (path.ends_with("/a/undrain") && of_a.value("state", "") == "removed") {
      reply.problem(409, "It has been removed for good.");
    } else if (path == "/v1/restart") {
      if (request.verb == http::method::put) {
        holder = request.body;
      }
      reply.json(200, util::dump({{"holder", holder}, {"version", 1}, {"written", true}}));
    } else if (path == "/v1/cluster") {
      describe(reply);
    } else {
      if (request.verb == http::method::post) {
        commands.push_back(path.substr(path.find('/', std::string_view("/v1/cluster/").size()) + 1));
        on_command();
      }
      json status = json::parse(R"({"network": {}, "origins": [], "sites": [{"drained": ["a", "b", "c"]}]})");
      status["etcd"] = json::parse(R"([{"name": "etcd0", "state": "ok", "answered_ms_ago": 0}])");
      status["matches"] = matches;
      if (protocol > 1) {
        status["protocol"] = protocol.load();
      }
      if (path == "/v1/status" && reports_with_deliveries > 0) {
        --reports_with_deliveries;
        status["sites"] = json::parse(
            R"([{"drained": [], "draining": [{"name": "a", "viewers": 0, "holds_deliveries": true}]}])");
      }
      if (!silent_at.empty()) {
        status["sites"] =
            json::parse(R"([{"drained": [], "draining": [{"name": "a", "viewers": 0, "silent": true}]}])");
      }
      reply.json(200, util::dump(status));
    }
  }
  void serve_during(const std::function<void()>& command) {
    auto done = std::async(std::launch::async, command);
    while (done.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      harness::run_for(loop, 10);
    }
    done.get();
  }
  void restart(const std::function<void()>& confirm_lease) {
    for (const char* name : {"a", "b"}) {
      file.nodes.push_back({.name = name, .role = process_role::edge});
    }
    serve_during([&] {
      maintenance cluster(file, {});
      rolling_restart{.confirm_lease = confirm_lease,
                      .restart = [this](const std::string& name) { restarted.push_back(name); },
                      .report = [](const std::string&) {}}
          .run(cluster, file);
    });
  }

  /// A restart brings a node back with `installed`.
  name_list upgrade(bool force, int installed = rpc::protocol_number) {
    for (const std::string& name : edges) {
      file.nodes.push_back({.name = name, .role = process_role::edge, .url = file.nodes.back().url});
    }
    name_list left_out;
    std::mutex lock;
    const auto restart_node = [&](const std::string& name) {
      if (name == unreachable_host) {
        throw std::runtime_error("ssh failed");
      }
      const std::scoped_lock held(lock);
      restarted.push_back(name);
      protocol = installed;
    };
    serve_during([&] {
      maintenance cluster(file, {});
      left_out = protocol_upgrade{force, restart_node, [](const std::string&) {}}.run(cluster, file);
    });
    return left_out;
  }

  json matches = json::array();
  std::atomic<int> protocol = 1;
  std::string unreachable_host;
  io::loop loop;
  std::list<http::http_server> servers;
  cluster_file file;
  std::string token;  // any will do if it is empty
  std::string holder;
  int reports_with_deliveries = 0;
  int statuses_refused = 0;  // once a drain has begun
  std::string silent_at;     // the URL of machine a, if the origins cannot hear it
  int commands_refused = 0;
  name_list edges{"a", "b"};
  json of_a = json::object();  // what else the map says of machine a
  std::function<void()> on_command = [] {};
  name_list commands;
  name_list restarted;
};

TEST_F(Restart, WaitsThroughAMomentInWhichNoOriginAnswers) {
  add_origin();
  statuses_refused = 2;
  restart([] {});
  EXPECT_EQ(statuses_refused, 0);
  EXPECT_THAT(restarted, ElementsAre("origin1", "a", "b"));
}

TEST_F(Restart, RepeatsACommandThatNoOriginAnswers) {
  add_origin();
  on_command = [this] { commands_refused = 1; };
  restart([] {});
  EXPECT_THAT(commands, ElementsAre("a/drain-for-restart", "a/undrain", "b/drain-for-restart", "b/undrain"));
}

TEST_F(Restart, PassesOverEdgesThatJoinOrLeaveMeanwhile) {
  add_origin();
  on_command = [this] {
    edges = {"a", "b", "c"};
    of_a["state"] = "removed";
  };
  restart([] {});
  EXPECT_THAT(restarted, ElementsAre("origin1", "b"));
  EXPECT_THAT(commands, ElementsAre("a/drain-for-restart", "b/drain-for-restart", "b/undrain"));
}

TEST_F(Restart, PutsBackAnEdgeWhoseShardsCannotDoWithoutIt) {
  add_origin();
  of_a = {{"shards", 8}, {"stranded", "needed"}};
  restart([] {});
  EXPECT_THAT(restarted, ElementsAre("origin1", "b"));
  EXPECT_THAT(commands, ElementsAre("a/drain-for-restart", "a/undrain", "b/drain-for-restart", "b/undrain"));
}

TEST_F(Restart, ASitesDrainTakesInAnEdgeThatJoinsMeanwhile) {
  add_origin();
  of_a["site"] = "another";
  on_command = [this] { edges = {"a", "b", "c"}; };
  serve_during([&] { maintenance(file, {}).drain({"s"}); });
  EXPECT_THAT(commands, ElementsAre("s/drain", "s/drain"));
}

TEST_F(Restart, FollowsARotationOfTheOperatorsToken) {
  add_origin();
  const testing::scratch_folder scratch;
  file.read_from = cluster_json_at(scratch.path());
  on_command = [this] {
    write_cluster_file(file.read_from, {.operator_token = token = "next", .nodes = file.nodes});
  };
  restart([] {});
  EXPECT_THAT(restarted, ElementsAre("origin1", "a", "b"));
}

TEST_F(Restart, OneThatHasLostItsLeaseDrainsNothing) {
  add_origin();
  const auto lost_after_the_origin = [this] {
    if (!restarted.empty()) {
      throw std::runtime_error("another took over");
    }
  };
  EXPECT_THROW(restart(lost_after_the_origin), std::runtime_error);
  EXPECT_THAT(restarted, ElementsAre("origin1"));
  EXPECT_THAT(commands, IsEmpty());
}

TEST_F(Restart, ItNeedsNoAddressOfAnEtcdMember) {
  add_origin();
  file.nodes.push_back({.name = "etcd0", .role = process_role::etcd});
  EXPECT_NO_THROW(serve_during([&] { maintenance(file, {.timeout_ms = 0}).await_origin_hosts(); }));
}

TEST_F(Restart, ADrainWaitsUntilTheMachineHasStoredItsDeliveries) {
  add_origin();
  reports_with_deliveries = 5;
  serve_during([&] { maintenance(file, {}).drain({"a"}); });
  EXPECT_EQ(reports_with_deliveries, 0);
}

TEST_F(Restart, ADrainFailsIfTheMachineCannotStoreItsDeliveries) {
  add_origin();
  reports_with_deliveries = 1'000'000;
  EXPECT_THAT(
      [&] { serve_during([&] { maintenance(file, {.timeout_ms = 0, .for_viewers_ms = 0}).drain({"a"}); }); },
      ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("a has deliveries")));
}

TEST_F(Restart, ADrainCallsASilentMachineSafeOnlyIfItHasStopped) {
  add_origin();
  add_origin();
  silent_at = file.nodes.back().url;
  file.nodes.pop_back();
  const auto drain = [&] { serve_during([&] { maintenance(file, {}).drain({"a"}); }); };
  EXPECT_THAT(drain,
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("may have deliveries")));
  EXPECT_NO_THROW(serve_during([&] {
    maintenance(file, {}).drain({"a"}, maintenance::silent_machines::left);
  })) << "it can still be removed";
  servers.pop_back();
  EXPECT_NO_THROW(drain());
}

TEST(ProtocolUpgrade, IsNeededWhileAnyNodeSpeaksAnEarlierProtocol) {
  EXPECT_TRUE(needs_protocol_upgrade(json::object()));
  EXPECT_FALSE(needs_protocol_upgrade({{"protocol", rpc::protocol_number}, {"nodes_of_other_protocols", 0}}));
  EXPECT_TRUE(needs_protocol_upgrade({{"protocol", rpc::protocol_number}, {"nodes_of_other_protocols", 1}}));
  EXPECT_THROW(needs_protocol_upgrade({{"protocol", rpc::protocol_number + 1}}), std::runtime_error);
}

TEST_F(Restart, AnUpgradeOfTheProtocolStopsNothingDuringAMatchUnlessItIsForced) {
  add_origin();
  for (const char* state : {"live", "lagging", "stalled"}) {
    matches = {{{"name", "friendly"}, {"state", "ended"}}, {{"name", "final"}, {"state", state}}};
    EXPECT_THAT([&] { upgrade(false); },
                ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("interrupt final.")));
  }
  EXPECT_THAT(restarted, IsEmpty());
  EXPECT_THAT(upgrade(true), IsEmpty());
  EXPECT_THAT(restarted, ::testing::UnorderedElementsAre("origin1", "a", "b"));
  EXPECT_THAT(commands, IsEmpty()) << "a drain would move viewers to nodes that are about to stop";
}

TEST_F(Restart, AnUpgradeGoesOnPastAHostThatItCannotReach) {
  add_origin();
  matches = {{{"name", "next"}, {"state", "waiting"}}};
  unreachable_host = "a";
  EXPECT_THAT(upgrade(false), ElementsAre("a"));
  EXPECT_THAT(restarted, ::testing::UnorderedElementsAre("origin1", "b"));
}

TEST_F(Restart, AnUpgradeDoesNotGoByAnOriginThatItCouldNotRestart) {
  add_origin();
  add_origin();
  unreachable_host = "origin1";
  EXPECT_THAT(upgrade(false), ElementsAre("origin1"));
}

TEST_F(Restart, AnUpgradeSaysSoIfTheHostsStillHaveTheEarlierRelease) {
  add_origin();
  EXPECT_THAT([&] { upgrade(false, 1); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("install this release")));
}

TEST_F(Restart, TheLeaseIsTakenAndGivenBack) {
  std::optional<restart_lease> lease;
  add_origin();
  serve_during([&] { lease.emplace(file, restart_lease::options{.holder = "second"}); });
  EXPECT_EQ(holder, "second");
  serve_during([&] { lease.reset(); });
  EXPECT_EQ(holder, "");
}

}  // namespace
}  // namespace touchline::ctl
