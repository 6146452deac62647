// Players give up on a 404 and retry a 503, so an init that cannot be had just now must not get 404.
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

TEST(old_init, is_unavailable_and_not_missing_while_the_origins_are_down) {
  running_cluster cluster(1, 1);
  cluster.create_match("final");
  for (segment_number number = 0; number < 12; ++number) {
    const std::string init = number == 0 ? "first init" : "second init";
    const std::string target = "/v1/matches/final/init";
    const answer got = number == 1 ? cluster.overwrite("PUT", target, cluster.file().publisher_token, init)
                                   : cluster.ask_origins("PUT", target, cluster.file().publisher_token, init);
    ASSERT_EQ(got.status / 100, 2);
    cluster.publish_segment("final", number, "video " + std::to_string(number));
  }
  cluster.restart("s0-m0");
  cluster.wait_until_healthy();
  const std::string url = cluster.join("s0-m0", "final").at("urls").at(0);
  for (const std::string& origin : cluster.file().names(ctl::process_role::origin)) {
    cluster.kill(origin);
  }
  const answer got = http("GET", url + "/init.mp4?v=" + util::to_hex(util::sha256("first init")));
  EXPECT_TRUE(got.status == 503 || got.body.ends_with("first init")) << got.body;
}

}  // namespace
}  // namespace touchline::testing
