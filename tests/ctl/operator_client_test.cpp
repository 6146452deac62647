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

}  // namespace
}  // namespace touchline::ctl
