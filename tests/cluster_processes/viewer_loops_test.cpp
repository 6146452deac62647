// An edge of several viewer loops looks like one edge.
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

/// As a proxy uses one, for all of its viewers in turn.
class shared_connection {
 public:
  explicit shared_connection(std::string_view origin) : connection_(loop_, origin) {}

  answer get(const std::string& url) {
    answer got;
    connection_.send({.target = http::split_url(url).target}, [&](const http::client_response& response) {
      got = {response.status, std::string(response.body)};
      loop_.stop();
    });
    loop_.run();
    return got;
  }

 private:
  io::loop loop_;
  http::http_connection connection_;
};

TEST(viewer_loops, serve_any_session_on_any_connection_and_add_up_to_one_edge) {
  constexpr int viewers = 12;
  running_cluster network({.sites = 1, .machines = 1, .capacity = 100, .threads = 3});
  network.create_match("final");
  network.publish_segment("final", 0, "first");
  shared_connection proxy(network.url("s0-m0"));
  std::vector<std::string> urls;
  std::vector<std::string> sessions;
  for (int viewer = 0; viewer < viewers; ++viewer) {
    const util::json joined = network.join("s0-m0", "final");
    urls.push_back(joined["urls"][0]);
    sessions.push_back(joined["session"]);
  }
  for (int viewer = 0; viewer < viewers; ++viewer) {
    const answer got = proxy.get(urls[viewer] + "/0.m4s");
    ASSERT_EQ(got.status, 200) << got.body;
    EXPECT_THAT(got.body, ::testing::HasSubstr(sessions[viewer]));
    const std::string receipts = util::dump({{"receipts", util::json::array({receipt_in(got.body)})}});
    EXPECT_TRUE(eventually([&] { return http("POST", urls[viewer] + "/acks", "", receipts).status == 200; }));
  }

  EXPECT_EQ(network.operate("s0-m0", "/v1/playback?sessions=" + absl::StrJoin(sessions, ",")).json().size(),
            viewers);
  const std::string metrics = network.operate("s0-m0", "/metrics").body;
  EXPECT_THAT(metrics, ::testing::HasSubstr(R"(touchline_http_handoffs_total{result="moved"})"));
  EXPECT_THAT(metrics, ::testing::HasSubstr("\ntouchline_segments_sent_total{overlay=\"own\"} 12\n"));
  EXPECT_TRUE(eventually([&] {
    for (const std::string& url : urls) {
      proxy.get(url + "/0.m4s");
    }
    return network.operate("s0-m0", "/v1/status").json()["network"]["viewers"] == viewers;
  }));
  EXPECT_TRUE(eventually(
      [&] { return network.operate("s0-m0", "/v1/matches/final/impressions").json()["total"] == viewers; }));
}

}  // namespace
}  // namespace touchline::testing
