#include <fmt/format.h>
#include <gmock/gmock.h>

#include "end_to_end/broadcast.h"
#include "util/json.h"

namespace touchline::testing {
namespace {

TEST(AnEdgeThatIsCutOff, GivesNoOldPlaylistWhoeverArrives) {
  whole_cluster servers(1, {});
  servers.world.run_until([&] { return servers.healthy(); }, 60'000);
  broadcast sent(servers);
  const auto ask = [&](node_id edge, const http::client_request& request) {
    std::optional<std::pair<int, std::string>> got;
    servers.web.send(simulated_web::url_of(edge), request,
                     [&got](const auto& answer) { got.emplace(answer.status, answer.body); });
    servers.world.run_until([&got] { return got.has_value(); }, 60'000);
    return got.value();
  };
  servers.world.run_for(20'000);
  std::vector<std::string> playlists;
  for (site_id site = 1; site < servers.shape.sites; ++site) {
    const auto [status, body] =
        ask(servers.edges_in(site).front(),
            {.verb = "POST",
             .target = "/v1/matches/final/sessions",
             .headers = "Authorization: Bearer " + whole_cluster::token_of(std::to_string(site)) + "\r\n",
             .body = R"({"language":"en","stats":"none","sponsor":"aurora"})"});
    ASSERT_EQ(status, 201) << body;
    const std::string url = util::json::parse(body).at("urls").at(0);
    playlists.push_back(url.substr(url.find("/v1/")) + "/live.m3u8");
  }
  const node_id edge = servers.edges_in(0).front();
  ASSERT_EQ(ask(edge, {.target = playlists.front()}).first, 200);

  servers.inflict(fault::cut_from_nodes, {edge});
  servers.world.run_for(40'000);
  for (const std::string& playlist : playlists) {
    EXPECT_EQ(ask(edge, {.target = playlist}).first, 503);
  }

  // Viewers find it again before the feed does.
  const std::string seen_elsewhere = fmt::format("\n{}.m4s", sent.segments().size() - 2);
  servers.mend();
  std::pair<int, std::string> answer{503, ""};
  for (std::size_t asked = 0; answer.first == 503 && asked < 2000; ++asked) {
    answer = ask(edge, {.target = playlists[asked % playlists.size()]});
  }
  EXPECT_EQ(answer.first, 200);
  EXPECT_THAT(answer.second, ::testing::HasSubstr(seen_elsewhere));
}

}  // namespace
}  // namespace touchline::testing
