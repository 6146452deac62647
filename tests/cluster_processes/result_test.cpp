// The result of a match, at every kind of node.
#include <gtest/gtest.h>

#include "cluster_processes/watched_match.h"

namespace touchline::testing {
namespace {

TEST(result, is_known_everywhere_once_the_match_has_ended_and_not_before) {
  watched_match match(2, 2);
  running_cluster& cluster = match.cluster;
  const auto result_at = [](const std::string& url, const std::string& token = {}) {
    answer got;
    EXPECT_TRUE(eventually([&] { return (got = http("GET", url + "/result", token)).status == 200; }))
        << got.body;
    return got.body;
  };
  const millis goal_ms = wall_ms() + watched_match::segments;
  cluster.publish_events("final",
                         fmt::format(R"({{"seq":1,"time":{},"type":"goal","team":"away"}})", goal_ms));
  cluster.publish_segment("final", watched_match::segments, "video", goal_ms);
  EXPECT_EQ(result_at(match.url_at("s0-m0")), R"({"ended":false})");

  cluster.kill("s1-m1");
  cluster.end_match("final");
  cluster.restart("s1-m1");
  constexpr std::string_view expected = R"({"ended":true,"score":{"home":0,"away":1}})";
  for (const auto& node : cluster.file().nodes) {
    if (node.role != ctl::process_role::etcd) {
      EXPECT_EQ(result_at(node.url + "/v1/matches/final", cluster.member_token()), expected) << node.name;
    }
  }
  EXPECT_EQ(result_at(match.url_at("s0-m0")), expected);
  EXPECT_EQ(http("GET", cluster.url("s0-m0") + "/v1/matches/final/result").status, 401);
}

}  // namespace
}  // namespace touchline::testing
