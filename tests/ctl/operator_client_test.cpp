#include "ctl/operator_client.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <future>

#include "http/http_server.h"
#include "support/io_harness.h"

namespace touchline::ctl {
namespace {

TEST(OperatorClient, AnOriginThatWasSilentIsAskedLastFromThenOn) {
  io::loop loop;
  std::vector<http::response_handle> unanswered;
  const http::http_server silent(
      loop, {.listen = "127.0.0.1:0"},
      [&](const http::request& /*any*/, const http::response_handle& reply) { unanswered.push_back(reply); });
  const http::http_server working(
      loop, {.listen = "127.0.0.1:0"},
      [](const http::request& /*any*/, const http::response_handle& reply) { reply.json(200, "{}"); });
  cluster_file cluster;
  for (const http::http_server* server : {&silent, &working}) {
    const std::string url = fmt::format("http://127.0.0.1:{}", server->port());
    cluster.nodes.push_back({.name = url, .role = process_role::origin, .url = url});
  }
  auto asked = std::async(std::launch::async, [&] {
    request_cluster(cluster, "GET", "/v1/cluster");
    request_cluster(cluster, "GET", "/v1/cluster");
  });
  while (asked.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    harness::run_for(loop, 10);
  }
  asked.get();
  EXPECT_EQ(unanswered.size(), 1);
  unanswered.clear();
}

TEST(OperatorClient, APromptReadAsksTheNextOriginWhileTheFirstIsStillSilent) {
  io::loop loop;
  std::vector<http::response_handle> held;
  const auto hold = [&](const http::request& /*any*/, const http::response_handle& reply) {
    held.push_back(reply);
  };
  const http::http_server first(loop, {.listen = "127.0.0.1:0"}, hold);
  const http::http_server second(loop, {.listen = "127.0.0.1:0"}, hold);
  cluster_file cluster;
  for (const http::http_server* server : {&first, &second}) {
    const std::string url = fmt::format("http://127.0.0.1:{}", server->port());
    cluster.nodes.push_back({.name = url, .role = process_role::origin, .url = url});
  }
  auto asked = std::async(std::launch::async, [&] { return read_promptly(cluster, "/v1/status"); });
  ASSERT_TRUE(harness::run_until(loop, [&] { return held.size() == 2; }));
  held.back().problem(503, "Ask another.");
  held.front().json(200, R"({"still":"awaited"})");
  while (asked.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    harness::run_for(loop, 10);
  }
  EXPECT_EQ(asked.get().at("still"), "awaited");
}

TEST(OperatorClient, AReadIsMadeAgainOnlyIfANodeSaysWhen) {
  io::loop loop;
  int requests = 0;
  const http::http_server starting(
      loop, {.listen = "127.0.0.1:0"}, [&](const http::request& /*any*/, const http::response_handle& reply) {
        if (++requests == 2) {
          reply.json(200, R"({"total":0})");
        } else {
          reply.problem(503, "Not now.", requests == 4 ? "" : "Retry-After: 1\r\n");
        }
      });
  const std::string url = fmt::format("http://127.0.0.1:{}", starting.port());
  cluster_file cluster;
  cluster.nodes.push_back({.name = url, .role = process_role::origin, .url = url});
  auto asked = std::async(std::launch::async, [&] {
    EXPECT_EQ(request_cluster(cluster, "GET", "/v1/matches/final/impressions").at("total"), 0);
    EXPECT_THROW(request_cluster(cluster, "POST", "/v1/matches/final/end"), no_answer);
    EXPECT_THROW(request_cluster(cluster, "GET", "/v1/matches/final/impressions"), no_answer);
  });
  while (asked.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    harness::run_for(loop, 10);
  }
  asked.get();
  EXPECT_EQ(requests, 4);
}

}  // namespace
}  // namespace touchline::ctl
