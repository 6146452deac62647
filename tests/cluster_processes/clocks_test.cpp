// Real processes whose wall clocks step.
#include <gmock/gmock.h>

#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

constexpr millis minute_ms = 60'000;
constexpr millis hour_ms = 60 * minute_ms;

class Clocks : public ::testing::Test {
 protected:
  Clocks() {
    cluster.create_match("cup");
    cluster.publish_segment("cup", 0, "video 0");
  }

  [[nodiscard]] answer health(std::string_view node) const {
    return http("GET", cluster.url(node) + "/healthz");
  }
  void step_origin0(millis by_ms, const std::string& reason) {
    cluster.step_clock("origin0", by_ms);
    ASSERT_TRUE(eventually([&] { return health("origin0").body.find(reason) != std::string::npos; }))
        << health("origin0").body;
    EXPECT_EQ(health("origin0").status, 503);
  }

  running_cluster cluster{{.sites = 3, .machines = 1, .capacity = 100, .steppable_clocks = true}};
};

TEST_F(Clocks, AnOriginIsUnhealthyForAsLongAsItsClockIsWrong) {
  step_origin0(6 * minute_ms, "s ahead of cluster time");
  cluster.restart("origin0");
  step_origin0(0, "s ahead of cluster time");
  for (const char* other : {"origin1", "origin2", "s0-m0"}) {
    EXPECT_TRUE(eventually([&] { return health(other).status == 200; })) << other;
  }
  cluster.step_clock("origin0", -6 * minute_ms);
  EXPECT_TRUE(eventually([&] { return health("origin0").status == 200; }));
}

TEST_F(Clocks, AnEdgeGivesArrivalsInClusterTime) {
  const std::string session = cluster.join("s0-m0", "cup")["urls"][0];
  cluster.step_clock(cluster.node_at(session), hour_ms);
  const millis before_ms = wall_ms();
  cluster.publish_segment("cup", 1, "video 1");
  answer got;
  ASSERT_TRUE(eventually([&] { return (got = http("GET", session + "/1.m4s")).status == 200; }));
  EXPECT_THAT(std::stoll(got.headers["Touchline-Arrived"]),
              ::testing::AllOf(::testing::Gt(before_ms - 1000), ::testing::Lt(wall_ms() + 1000)));
}

}  // namespace
}  // namespace touchline::testing
