#include <gtest/gtest.h>

#include <jwt/jwt.hpp>
#include <numeric>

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

  reply join(node_id server, const std::string& token) {
    return ask(server, {.verb = "POST",
                        .target = "/v1/matches/final/sessions",
                        .headers = "Authorization: Bearer " + token + "\r\n",
                        .body = R"({"language":"en","stats":"none","sponsor":"aurora"})"});
  }
  reply set_rule(std::string_view rule) {
    return ask(0, {.verb = "PUT",
                   .target = "/v1/matches/final/rights?after=0",
                   .headers = std::string(whole_cluster::authorization),
                   .body = rule});
  }

  void SetUp() override {
    servers.world.run_until([this] { return servers.healthy(); }, 60'000);
    sent.emplace(servers);
    servers.world.run_for(10'000);
    const reply joined = join(servers.any_edge(), whole_cluster::token_of("ann"));
    ASSERT_EQ(joined.status, 201) << joined.body;
    const std::string url = util::json::parse(joined.body).at("urls").at(0);
    session = url.substr(url.find("/v1/"));
    while (simulated_web::url_of(edge) + session != url) {
      ASSERT_LT(++edge, servers.size());
    }
    ASSERT_EQ(ask(edge, {.target = session + "/1.m4s"}).status, 200);
  }

  whole_cluster servers{1, {}};
  std::optional<broadcast> sent;
  std::string session;
  node_id edge = 0;
};

TEST_F(Blackout, AnEdgeThatHasMissedTheRuleGivesOutNoneOfTheVideoThatItHolds) {
  ASSERT_EQ(ask(edge, {.target = session + "/iframes/1.mp4"}).status, 404);  // a stand-in has no frames

  // As a cut heals, the replicas can answer before the feed is back.
  servers.world.filter = [this](node_id /*from*/, node_id to, rpc::channel on, std::string_view /*bytes*/) {
    return to != edge || on == rpc::channel::sessions;
  };
  const reply rule = set_rule(R"({"allow":["GB"]})");
  ASSERT_EQ(rule.status, 200) << rule.body;
  servers.world.run_for(4000);
  for (const char* name : {"/2.m4s", "/iframes/2.mp4"}) {
    EXPECT_EQ(ask(edge, {.target = session + name}).status, 503) << name;
  }
}

TEST_F(Blackout, ATokensCountryHoldsThoughAnEdgeIsAbsentAfterARestart) {
  std::vector<node_id> all(servers.size());
  std::iota(all.begin(), all.end(), 0);
  servers.inflict(fault::kill, all);
  servers.mend();
  servers.inflict(fault::kill, {edge == all.back() ? edge - 1 : all.back()});
  std::vector<std::string> sessions;
  for (int member = 0; member < 100 && sessions.size() < 10; ++member, servers.world.run_for(300)) {
    jwt::jwt_object token{jwt::params::algorithm("HS256"),
                          jwt::params::secret(std::string(whole_cluster::member_secret))};
    token.add_claim("sub", std::to_string(member)).add_claim("country", "US").add_claim("exp", 4'000'000'000);
    if (const reply joined = join(edge, token.signature()); joined.status == 201) {
      const std::string url = util::json::parse(joined.body).at("urls").at(0);
      sessions.push_back(url.substr(url.find("/v1/")));
    }
  }
  ASSERT_EQ(sessions.size(), 10);
  ASSERT_EQ(set_rule(R"({"deny":["US"],"unknown":"allow"})").status, 200);
  servers.world.run_for(4000);
  for (const std::string& each : sessions) {
    EXPECT_EQ(ask(edge, {.target = each + "/2.m4s"}).status, 403);  // no slate can be made of a stand-in
  }
}

using OldVideo = Blackout;

TEST_F(OldVideo, StaysOffTheFeedsChannelsThoughTheMatchHasNoArchive) {
  servers.world.run_for(40'000);
  std::vector<node_id> all(servers.size());
  std::iota(all.begin(), all.end(), 0);
  servers.inflict(fault::kill, all);
  servers.mend();
  servers.world.run_until([this] { return servers.healthy(); }, 60'000);
  int old_blobs = 0;
  servers.world.filter = [&](node_id /*from*/, node_id to, rpc::channel on, std::string_view /*bytes*/) {
    old_blobs += to == edge && on == rpc::channel::archive_bulk ? 1 : 0;
    return true;
  };
  EXPECT_EQ(ask(edge, {.target = session + "/2.m4s"}).status, 200);
  EXPECT_EQ(old_blobs, 1);
  servers.world.filter = nullptr;
}

TEST_F(Blackout, AnEdgeWhoseMapWaitsForRevocationsServesNoRouteOfASession) {
  // The page comes to be named as any that an origin holds, but never reaches the edge.
  cluster::revocation_copy page;
  page.add_entries()->set_member(7);
  servers.world.filter = [this, bytes = page.SerializeAsString()](
                             node_id /*from*/, node_id to, rpc::channel /*on*/, std::string_view message) {
    return to != edge || message.find(bytes) == std::string_view::npos;
  };
  servers.view_of(0).add_page(share(page.SerializeAsString()));
  servers.world.run_for(5000);
  ASSERT_FALSE(servers.view_of(edge).awaited_pages().empty());
  for (const char* name : {"/2.m4s", "/live.m3u8", "/keys/00", "/preferences"}) {
    EXPECT_EQ(ask(edge, {.target = session + name}).status, 503) << name;
  }
}

}  // namespace
}  // namespace touchline::testing
