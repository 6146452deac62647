#include "admin/required_keys.h"

#include <gtest/gtest.h>

#include <future>

#include "admin/routes.h"
#include "cluster/config/secrets_file.h"
#include "http/http_client.h"
#include "support/fake_world.h"
#include "support/io_harness.h"
#include "util/bytes.h"

namespace touchline::admin {
namespace {

TEST(RequiredKeys, ANodeThatMissedARotationTakesNoTokenEvenForItsMetrics) {
  io::loop loop;
  cluster::keys own{.monitor_token = {{util::sha256("retired")}}};
  required_keys required(loop, own);
  const http::http_server server(loop, {.listen = "127.0.0.1:0"},
                                 [&](const http::request& request, const http::response_handle& reply) {
                                   if (!refuse_doubtful_token(request, reply, required)) {
                                     reply.json(200, "{}");
                                   }
                                 });
  const std::string of_scraper = "X-Prometheus-Scrape-Timeout-Seconds: 10\r\n";
  const auto metrics_status = [&](std::string headers = "") {
    headers += "Authorization: Bearer retired\r\n";
    auto asked = std::async(std::launch::async, [&headers,
                                                 url = "http://127.0.0.1:" + std::to_string(server.port())] {
      return http::fetch(url, {.target = "/metrics", .headers = headers, .timeout_ms = 30'000}, {}).status;
    });
    while (asked.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      harness::run_for(loop, 10);
    }
    return asked.get();
  };
  EXPECT_EQ(metrics_status(), 503) << "it has heard nobody yet";
  EXPECT_EQ(metrics_status(of_scraper), 307);
  required.renew({}, std::nullopt);
  EXPECT_EQ(metrics_status(), 200);
  EXPECT_EQ(metrics_status(of_scraper), 200);
  status_report said;
  said.set_required_keys_generation(2);
  required.hear(1, said);
  EXPECT_EQ(metrics_status(), 503);
  EXPECT_EQ(metrics_status(of_scraper), 503);
}

TEST(RequiredKeys, AHostsKeysSayWhichTokenIsTheOldOne) {
  testing::fake_world world{1};
  for (const char* name : {"operator_token", "monitor_token", "publisher_token"}) {
    cluster::secrets_file secrets = cluster::secrets_file::generate("keys");
    const auto doubts_other_value = [&](const char* stage) {
      secrets.set_rotation(name, {{stage, "the other value"}});
      cluster::keys own = secrets.for_host("host", {}, false).for_node(std::nullopt);
      required_keys required(world[0], own);
      required.renew({}, std::nullopt);
      world.run_for(5000);
      EXPECT_EQ(required.doubt_about(secrets.text(name)), "");
      return !required.doubt_about("the other value").empty();
    };
    EXPECT_FALSE(doubts_other_value("next")) << name;
    EXPECT_TRUE(doubts_other_value("previous")) << name;
  }
}

}  // namespace
}  // namespace touchline::admin
