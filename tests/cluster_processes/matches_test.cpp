// Listing and deleting matches, as an operator does and as viewers then see it.
#include <gmock/gmock.h>

#include "support/earn_impression.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

TEST(matches, a_deleted_match_is_gone_from_every_node_and_its_name_starts_afresh) {
  running_cluster cluster(3, 1);
  const std::string session = earn_an_impression(cluster);
  const auto run = [&](std::vector<std::string> words) {
    words.insert(words.end(), {"--cluster", cluster.dir()});
    return run_program(std::move(words));
  };
  EXPECT_THAT(run({"matches"}).output, ContainsRegex("final +live +1 +not final"));
  EXPECT_EQ(http("GET", cluster.url("origin0") + "/v1/matches").status, 401);
  EXPECT_EQ(
      http("DELETE", cluster.url("origin0") + "/v1/matches/final", cluster.file().publisher_token).status,
      401);
  EXPECT_THAT(run({"delete", "final", "--force"}).output, HasSubstr("has not ended"));
  cluster.kill("s2-m0");  // it learns of the end and the deletion together
  cluster.end_match("final");
  EXPECT_THAT(run({"delete", "final"}).output, HasSubstr("not final"));
  ASSERT_EQ(run({"delete", "final", "--force"}).status, 0);
  cluster.restart("s2-m0");
  cluster.wait_until_healthy();

  EXPECT_TRUE(cluster.operate("origin1", "/v1/matches").json()["matches"].empty());
  EXPECT_EQ(cluster.operate("origin2", "/v1/matches/final/impressions").status, 404);
  EXPECT_EQ(cluster.operate("origin2", "/v1/status").status, 200);
  for (const std::string& edge : cluster.file().names(ctl::process_role::edge)) {
    EXPECT_TRUE(
        eventually([&] { return http("GET", cluster.url(edge) + session + "/preferences").status == 404; }));
    EXPECT_EQ(cluster.operate(edge, "/v1/matches/final/impressions").status, 404);
  }

  earn_an_impression(cluster);
  EXPECT_EQ(settled_total(cluster, "s2-m0", "final"), 1);
  EXPECT_EQ(http("GET", cluster.url("s1-m0") + session + "/0.m4s").status, 404);
}

}  // namespace
}  // namespace touchline::testing
