// The least that leaves data on every kind of node: one match, one viewer and one impression.
#pragma once

#include <absl/strings/str_split.h>

#include "support/running_cluster.h"

namespace touchline::testing {

/// Plays one segment to one viewer, who acknowledges it. Returns the session's path.
inline std::string earn_an_impression(const running_cluster& cluster) {
  cluster.create_match("final");
  cluster.publish_segment("final", 0, "old video");
  const std::string url = cluster.join("s0-m0", "final").at("urls").at(0);
  const std::string segment = http("GET", url + "/0.m4s").body;
  const std::pair<std::string, std::string> around = absl::StrSplit(segment, R"("receipt":")");
  const std::string receipt = around.second.substr(0, around.second.find('"'));
  EXPECT_EQ(http("POST", url + "/acks", {}, util::dump({{"receipts", {receipt}}})).status, 200);
  return http::split_url(url).target;
}

/// The match's total, once the node's totals cover this moment. If they never do, its last answer.
inline util::json settled_total(const running_cluster& cluster, const std::string& node,
                                const std::string& match) {
  const millis since_ms = wall_ms();
  util::json totals;
  const bool covered = eventually([&] {
    totals = cluster.operate(node, "/v1/matches/" + match + "/impressions").json();
    return totals.contains("complete_as_of") && totals["complete_as_of"] >= since_ms;
  });
  return covered ? totals["total"] : totals;
}

}  // namespace touchline::testing
