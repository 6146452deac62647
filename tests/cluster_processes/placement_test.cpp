#include <gmock/gmock.h>

#include "support/live_match.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

using ::testing::Each;
using ::testing::Le;
using ::testing::Pair;
using ::testing::StartsWith;

constexpr int capacity = 4;

class placed_viewers : public ::testing::Test {
 protected:
  placed_viewers() {
    cluster.create_match("m");
    cluster.publish_segment("m", 0, "video");
    // Once it has an answer, the edge knows of the match.
    http("DELETE", cluster.join("s0-m0", "m")["urls"][0]);
  }

  [[nodiscard]] answer join() const {
    return http("POST", cluster.url("s0-m0") + "/v1/matches/m/sessions", cluster.member_token(),
                usual_choice);
  }
  /// Waits a moment at the live edge, as a player does, and stays where a redirect points.
  static void watch(std::string& url) {
    const answer got = http("GET", url + "/1.m4s?wait=20");
    if (got.status == 307) {
      const std::string& location = got.headers.at("Location");
      url = location.substr(0, location.find("/1.m4s"));
    }
  }
  [[nodiscard]] std::map<std::string, int> by_machine(const std::vector<std::string>& urls) const {
    std::map<std::string, int> counts;
    for (const std::string& url : urls) {
      ++counts[cluster.node_at(url)];
    }
    return counts;
  }
  [[nodiscard]] std::vector<std::string> join_many(int count) const {
    std::vector<std::string> urls;
    urls.reserve(count);
    for (int viewer = 0; viewer < count; ++viewer) {
      urls.push_back(join().json().at("urls").at(0));
    }
    return urls;
  }

  running_cluster cluster{3, 2, capacity};
};

TEST_F(placed_viewers, fill_every_slot_then_are_refused_until_one_leaves) {
  const std::vector<std::string> urls = join_many(6 * capacity);
  EXPECT_THAT(by_machine(urls), Each(Pair(::testing::_, capacity)));

  const answer refused = join();
  EXPECT_EQ(refused.status, 503);
  EXPECT_GE(std::stoi(refused.headers.at("Retry-After")), 2);
  EXPECT_EQ(refused.headers.at("Touchline-Load"), "full");
  double counted = 0;
  for (const auto& [machine, viewers] : by_machine(urls)) {
    counted += metric(cluster, machine, R"(touchline_match_joins_refused_total{match="m"})");
  }
  EXPECT_GE(counted, 1);

  ASSERT_EQ(http("DELETE", urls.back()).status, 204);
  const answer admitted = join();
  ASSERT_EQ(admitted.status, 201);
  EXPECT_EQ(cluster.node_at(admitted.json()["urls"][0].get<std::string>()), cluster.node_at(urls.back()));
}

TEST_F(placed_viewers, who_all_land_on_one_machine_are_served_and_then_settled_under_its_capacity) {
  std::vector<std::string> urls = join_many(3 * capacity);
  for (std::string& url : urls) {
    url = cluster.url("s2-m1") + http::split_url(url).target;
    EXPECT_THAT(http("GET", url + "/0.m4s?wait=1000").status, ::testing::AnyOf(200, 307));
  }
  eventually([&] {
    std::ranges::for_each(urls, watch);
    return by_machine(urls)["s2-m1"] <= capacity;
  });
  EXPECT_THAT(by_machine(urls), Each(Pair(::testing::_, Le(capacity))));
}

TEST_F(placed_viewers, leave_a_drained_site) {
  std::vector<std::string> urls = join_many(capacity);
  ASSERT_EQ(cluster.ask_origins("POST", "/v1/cluster/sites/s0/drain", cluster.file().operator_token).status,
            200);
  eventually([&] {
    std::ranges::for_each(urls, watch);
    return !by_machine(urls).begin()->first.starts_with("s0");
  });
  urls.push_back(join_many(1).front());
  EXPECT_THAT(by_machine(urls), Each(Pair(::testing::Not(StartsWith("s0")), Le(capacity))));
}

}  // namespace
}  // namespace touchline::testing
