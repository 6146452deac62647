#include <gtest/gtest.h>

#include "end_to_end/broadcast.h"
#include "util/json.h"

namespace touchline::testing {
namespace {

class Blackout : public ::testing::Test {
 protected:
  struct reply {
    int status = 0;
    std::string body;
  };

  reply ask(node_id server, const http::client_request& request) {
    std::optional<reply> got;
    servers.web.send(simulated_web::url_of(server), request,
                     [&got](const auto& answer) { got = reply{answer.status, std::string(answer.body)}; });
    servers.world.run_until([&got] { return got.has_value(); }, 60'000);
    return got.value_or(reply{});
  }

  whole_cluster servers{1, {}};
};

TEST_F(Blackout, AnEdgeThatHasMissedTheRuleGivesOutNoneOfTheVideoThatItHolds) {
  servers.world.run_until([this] { return servers.healthy(); }, 60'000);
  const broadcast sent(servers);
  servers.world.run_for(10'000);
  const std::string token = whole_cluster::token_of("ann");
  const auto joined =
      ask(servers.any_edge(), {.verb = "POST",
                               .target = "/v1/matches/final/sessions",
                               .headers = "Authorization: Bearer " + token + "\r\n",
                               .body = R"({"language":"en","stats":"none","sponsor":"aurora"})"});
  ASSERT_EQ(joined.status, 201) << joined.body;
  const std::string url = util::json::parse(joined.body).at("urls").at(0);
  const std::string session = url.substr(url.find("/v1/"));
  node_id edge = 0;
  while (simulated_web::url_of(edge) + session != url) {
    ASSERT_LT(++edge, servers.size());
  }
  ASSERT_EQ(ask(edge, {.target = session + "/1.m4s"}).status, 200);
  ASSERT_EQ(ask(edge, {.target = session + "/iframes/1.mp4"}).status, 404);  // a stand-in has no frames

  // As a cut heals, the replicas can answer before the feed is back.
  servers.world.filter = [edge](node_id /*from*/, node_id to, rpc::channel on, std::string_view /*bytes*/) {
    return to != edge || on == rpc::channel::sessions;
  };
  const auto rule = ask(0, {.verb = "PUT",
                            .target = "/v1/matches/final/rights?after=0",
                            .headers = std::string(whole_cluster::authorization),
                            .body = R"({"allow":["GB"]})"});
  ASSERT_EQ(rule.status, 200) << rule.body;
  servers.world.run_for(4000);
  for (const char* name : {"/2.m4s", "/iframes/2.mp4"}) {
    EXPECT_EQ(ask(edge, {.target = session + name}).status, 503) << name;
  }
}

}  // namespace
}  // namespace touchline::testing
