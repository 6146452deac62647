// What a viewer sees of a running cluster, request by request.
#include <csignal>
#include <future>

#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

constexpr std::string_view other_choice = R"({"language":"es","stats":"radar","sponsor":"kestrel"})";

/// The JSON object in the TXXX frame with this description.
util::json frame(const answer& got, const std::string& description) {
  const std::size_t at = got.body.find(description + '\0');
  util::json value;
  if (at != std::string::npos) {
    std::istringstream(got.body.substr(at + description.size() + 1)) >> value;
  }
  return value;
}

bool has_metric(const running_cluster& network, std::string_view node, std::string_view line) {
  return network.operate(node, "/metrics").body.find(fmt::format("\n{}\n", line)) != std::string::npos;
}

class viewer_api : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { network = std::make_unique<running_cluster>(3, 2); }
  static void TearDownTestSuite() { network.reset(); }

  void SetUp() override {
    network->create_match(match);
    network->publish_segment(match, 0, "first");
    joined = network->join("s0-m0", match);
  }

  [[nodiscard]] std::string url(std::size_t fallback = 0) const { return joined["urls"][fallback]; }
  [[nodiscard]] answer get(const std::string& resource, std::size_t fallback = 0) const {
    return http("GET", url(fallback) + "/" + resource);
  }
  [[nodiscard]] std::string receipt(segment_number number) const {
    return frame(get(fmt::format("{}.m4s", number)), "touchline.viewer")["receipt"];
  }
  [[nodiscard]] util::json impressions(const std::string& suffix = "") const {
    return network->operate("s2-m1", fmt::format("/v1/matches/{}/impressions{}", match, suffix)).json();
  }

  static inline std::unique_ptr<running_cluster> network;
  std::string match = "m" + util::to_hex(util::random_bytes(4));
  util::json joined;
};

TEST_F(viewer_api, every_url_gives_the_same_overlay_in_front_of_the_base) {
  ASSERT_GE(joined["urls"].size(), 3);
  const answer own = get("0.m4s?CMCD=br%3D1");
  ASSERT_EQ(own.status, 200) << own.body;
  EXPECT_TRUE(own.body.ends_with("first"));
  EXPECT_EQ(own.headers.at("Access-Control-Allow-Origin"), "*");
  EXPECT_EQ(frame(own, "touchline.viewer")["session"], joined["session"]);
  EXPECT_EQ(frame(own, "touchline.viewer")["preferences"], joined["preferences"]);
  EXPECT_EQ(frame(own, "touchline.overlay")["sponsor"], "aurora");
  for (std::size_t fallback = 1; fallback < joined["urls"].size(); ++fallback) {
    EXPECT_EQ(get("0.m4s", fallback).body, own.body);
  }
}

TEST_F(viewer_api, a_request_is_held_until_its_segment_exists_or_its_wait_runs_out) {
  EXPECT_EQ(get("1.m4s?wait=0").status, 204);
  EXPECT_EQ(get("1.m4s?wait=100").status, 204);
  auto held = std::async(std::launch::async, [this] { return get("1.m4s?wait=9000"); });
  EXPECT_EQ(held.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  network->publish_segment(match, 1, "second");
  EXPECT_TRUE(held.get().body.ends_with("second"));
}

TEST_F(viewer_api, the_end_of_the_match_answers_those_who_wait) {
  auto held = std::async(std::launch::async, [this] { return get("1.m4s?wait=9000"); });
  EXPECT_EQ(held.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  network->end_match(match);
  EXPECT_EQ(held.get().status, 410);
  EXPECT_EQ(get("0.m4s").status, 200);
  EXPECT_NE(get("live.m3u8").body.find("#EXT-X-ENDLIST"), std::string::npos);
}

TEST_F(viewer_api, bad_requests_are_told_why) {
  const std::string sessions = fmt::format("{}/v1/matches/{}/sessions", network->url("s1-m0"), match);
  const std::string member = network->member_token();
  const std::vector<std::pair<int, answer>> expected{
      {401, http("POST", sessions, "", usual_choice)},
      {401, http("POST", sessions, network->file().operator_token, usual_choice)},
      {404, http("POST", network->url("s1-m0") + "/v1/matches/other/sessions", member, usual_choice)},
      {400, http("POST", sessions, member, "{")},
      {422, http("POST", sessions, member, R"({"language":"fr","stats":"none","sponsor":"aurora"})")},
      {413, http("POST", sessions, member, std::string(100'000, ' '))},
      {401, http("GET", url() + "x/0.m4s")},
      {400, get("x.m4s")},
      {400, get("0.m4s?wait=soon")},
      {404, get("9.m4s")},
      {400, get("live.m3u8?_HLS_msn=9")},
      {400, http("PUT", url() + "/preferences", "", R"({"language":"es"})")},
      {400, http("POST", url() + "/acks", "", R"({"receipts":[1]})")},
      {403, http("POST", url() + "/acks", "", R"({"receipts":["forged"]})")},
      {401, http("GET", network->url("s0-m0") + "/metrics", member)},
  };
  for (const auto& [status, got] : expected) {
    EXPECT_EQ(got.status, status) << got.body;
    EXPECT_EQ(got.headers.at("Content-Type"), "application/problem+json") << got.body;
    EXPECT_TRUE(got.json()["detail"].is_string()) << got.body;
  }
}

TEST_F(viewer_api, a_change_made_at_another_site_is_in_every_segment_after_four_seconds) {
  ASSERT_EQ(get("0.m4s").status, 200);
  const answer changed = put_preferences(url(1), other_choice);
  ASSERT_EQ(changed.status, 200) << changed.body;
  EXPECT_GT(changed.json()["version"], 0);
  EXPECT_EQ(get("preferences", 2).json(), changed.json());
  std::this_thread::sleep_for(std::chrono::seconds(4));
  const answer got = get("0.m4s");
  EXPECT_EQ(frame(got, "touchline.viewer")["preferences"], changed.json());
  EXPECT_EQ(frame(got, "touchline.overlay")["sponsor"], "kestrel");
}

TEST_F(viewer_api, an_impression_counts_once_however_it_is_acknowledged) {
  network->publish_segment(match, 1, "second");
  network->publish_segment(match, 2, "never acknowledged");
  const std::string first = receipt(0);
  const std::string second = receipt(1);
  ASSERT_FALSE(receipt(2).empty());
  EXPECT_TRUE(eventually(
      [&] { return get("3.m4s?wait=1200&ack=forged," + first).headers.at("Touchline-Acked") == "0"; }));
  const std::string both = util::dump({{"receipts", util::json::array({first, second, second})}});
  for (const std::size_t fallback : {1, 2}) {
    EXPECT_EQ(http("POST", url(fallback) + "/acks", "", both).body, R"({"acked":[0,1]})");
  }
  const std::string stranger = network->join("s1-m0", match)["urls"][0];
  EXPECT_EQ(http("POST", stranger + "/acks", "", both).status, 403);

  const millis confirmed_ms = wall_ms();
  ASSERT_TRUE(eventually([&] { return impressions().value("complete_as_of", millis{0}) > confirmed_ms; }));
  EXPECT_EQ(impressions()["total"], 2);
  EXPECT_EQ(impressions()["sponsors"]["aurora"], 2);
  EXPECT_EQ(util::dump(impressions("/" + joined["session"].get<std::string>())),
            R"({"runs":[{"first":0,"last":1,"sponsor":"aurora"}]})");
}

TEST_F(viewer_api, a_viewer_who_has_left_can_resume) {
  EXPECT_EQ(http("DELETE", url()).status, 204);
  EXPECT_EQ(get("0.m4s").status, 200);
}

TEST(viewer_api_goodbye, at_a_fallback_frees_the_place_at_the_viewers_own_machine) {
  const running_cluster network(3, 1);
  network.create_match("final");
  network.publish_segment("final", 0, "first");
  const util::json urls = network.join("s0-m0", "final")["urls"];
  const std::string own = network.node_at(urls[0].get<std::string>());
  ASSERT_TRUE(has_metric(network, own, "touchline_viewers 1"));
  ASSERT_TRUE(eventually([&] { return http("DELETE", urls[1]).status == 204; }));
  // Well inside the 30 s of silence that would free it anyway.
  EXPECT_TRUE(eventually([&] { return has_metric(network, own, "touchline_viewers 0"); }, 15000));
}

TEST(viewer_api_backlog, a_join_whose_client_gave_up_before_it_was_read_is_dropped) {
  running_cluster network(1, 1);
  network.create_match("final");
  network.publish_segment("final", 0, "first");
  static_cast<void>(network.join("s0-m0", "final"));
  network.signal("s0-m0", SIGSTOP);
  const std::string door = network.url("s0-m0") + "/v1/matches/final/sessions";
  ASSERT_TRUE(eventually(
      [&] { return http("POST", door, network.member_token(), usual_choice, "", 1000).status == 0; }));
  network.signal("s0-m0", SIGCONT);
  EXPECT_TRUE(eventually([&] { return has_metric(network, "s0-m0", "touchline_http_abandoned_total 1"); }));
}

TEST_F(viewer_api, a_playlist_reload_blocks_until_its_segment_is_listed) {
  auto held = std::async(std::launch::async, [this] { return get("live.m3u8?_HLS_msn=1"); });
  EXPECT_EQ(held.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  network->publish_segment(match, 1, "second");
  EXPECT_NE(held.get().body.find("\n1.m4s"), std::string::npos);
  EXPECT_NE(get("master.m3u8").body.find(url(1) + "/live.m3u8"), std::string::npos);
}

}  // namespace
}  // namespace touchline::testing
