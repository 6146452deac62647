// Packages, and watching with no sponsor, as the operator and a client see them.
#include <gmock/gmock.h>

#include "support/earn_impression.h"
#include "support/jwt.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using util::json;

class Packages : public ::testing::Test {
 protected:
  [[nodiscard]] answer join(const json& sponsor, const json& claims = json::object(),
                            const std::string& match = "final") const {
    json all{{"sub", std::to_string(util::random_u64())}, {"exp", (wall_ms() / 1000) + 600}};
    all.update(claims);
    answer got;
    eventually([&] {
      got = http("POST", cluster.url("s0-m0") + "/v1/matches/" + match + "/sessions",
                 hs256_token(all, cluster.file().member_secret), choice_of(sponsor));
      return got.status != 404 && got.status != 503;
    });
    return got;
  }
  static std::string choice_of(const json& sponsor) {
    return util::dump({{"language", "es"}, {"stats", "score"}, {"sponsor", sponsor}});
  }
  [[nodiscard]] int edit(std::string_view verb, const std::string& path, std::string_view body = {}) const {
    return cluster.overwrite(verb, "/v1/matches/final/" + path, cluster.file().operator_token, body).status;
  }
  void publish() {
    cluster.publish_segment("final", next, "video", start_ms + (next * segment_period_ms));
    ++next;
  }

  /// The sponsor that the segment shows, as JSON. Its receipt is acknowledged.
  static std::string watch(const answer& joined, segment_number number) {
    std::string url;
    std::string body;
    std::size_t turn = number;
    EXPECT_TRUE(eventually([&, urls = joined.json().at("urls").get<std::vector<std::string>>()] {
      url = urls[turn++ % urls.size()];
      body = http("GET", fmt::format("{}/{}.m4s", url, number)).body;
      return body.find(R"("plain":false)") != std::string::npos;
    }));
    constexpr std::string_view key = R"("sponsor":)";
    const std::size_t at = body.find(key, body.find(R"("plain":false)")) + key.size();
    std::string sponsor = body.substr(at, body.find(',', at) - at);
    EXPECT_EQ(receipt_in(body).empty(), sponsor == "null");
    EXPECT_TRUE(
        sponsor == "null" || eventually([&] {
          return http("POST", url + "/acks", {}, util::dump({{"receipts", {receipt_in(body)}}})).status ==
                 200;
        }));
    std::erase(sponsor, '"');
    return sponsor;
  }

  running_cluster cluster{3, 1};
  const millis start_ms = wall_ms() - 20'000;
  segment_number next = 0;
};

TEST_F(Packages, take_turns_at_every_edge_within_tokens_countries_and_caps_and_are_billed_as_shown) {
  cluster.create_match("final");
  ASSERT_EQ(edit("PUT", "sponsors/zest"), 201);
  ASSERT_EQ(edit("PUT", "packages/all", R"({"rotate_s": 2,
      "sponsors": [{"sponsor": "aurora", "weight": 1000, "cap_s": 4, "countries": ["GB"]}],
      "moments": [{"sponsor": "zest", "after": "goal", "duration_s": 4}]})"),
            201);
  EXPECT_EQ(
      cluster.operate("origin1", "/v1/matches/final/packages").json().at("packages").at("all").at("rotate_s"),
      2);
  const answer british = join("all", {{"country", "GB"}, {"sub", "ana"}});
  const answer second_screen = join("all", {{"country", "GB"}, {"sub", "ana"}, {"sponsors", {"zest"}}});
  const answer swedish = join("all", {{"country", "SE"}});
  EXPECT_EQ(join("all", {{"sponsors", {"kestrel"}}}).status, 403);

  std::array<std::vector<std::string>, 3> seen;
  for (segment_number number = 0; number < 7; ++number) {
    if (number == 3) {
      cluster.publish_events(
          "final", util::dump({{"seq", 1}, {"time", start_ms + 5000}, {"type", "goal"}, {"team", "home"}}));
    } else if (number == 5) {
      cluster.publish_events(
          "final",
          util::dump({{"seq", 2}, {"time", start_ms + 9000}, {"type", "period"}, {"period", "second_half"}}));
      cluster.kill("s2-m0");
    }
    publish();
    seen[0].push_back(watch(british, number));
    seen[1].push_back(watch(second_screen, number));
    seen[2].push_back(watch(swedish, number));
  }
  EXPECT_THAT(seen[0], ElementsAre("aurora", "aurora", "null", "null", "zest", "zest", "null"));
  EXPECT_THAT(seen[1], ElementsAre("null", "null", "null", "null", "zest", "zest", "null"));
  EXPECT_EQ(seen[2], seen[1]);
  EXPECT_EQ(settled_total(cluster, "origin0", "final"), 8);
  EXPECT_THAT(
      run_program({"report", "final", "--sponsor", "zest", "--format", "csv", "--cluster", cluster.dir()})
          .output,
      AllOf(HasSubstr("zest,total,,,,6,12,2,3.0,"), HasSubstr(",pre_match,,,3,6,2,"),
            HasSubstr(",second_half,,,3,6,2,"), HasSubstr(",GB,,4,8,1,"), HasSubstr(",es,6,12,2,")));

  ASSERT_EQ(edit("DELETE", "packages/all"), 204);
  publish();
  EXPECT_EQ(watch(second_screen, 7), "zest");
}

TEST_F(Packages, no_sponsor_is_for_entitled_members_and_for_matches_that_have_none) {
  cluster.create_match("final");
  cluster.create_match("friendly", R"({"languages":["es"],"stats":["score"],"sponsors":[]})");
  publish();
  EXPECT_EQ(join(nullptr).status, 403);
  EXPECT_EQ(put_preferences(join("aurora").json().at("urls").at(0), choice_of(nullptr)).status, 403);
  EXPECT_EQ(join(nullptr, json::object(), "friendly").status, 201);

  const answer ad_free = join(nullptr, {{"sponsors", json::array()}});
  EXPECT_EQ(watch(ad_free, 0), "null");
  const std::string url = ad_free.json().at("urls").at(0);
  EXPECT_THAT(put_preferences(url, choice_of("aurora")).body, HasSubstr("allows no sponsor"));
  EXPECT_TRUE(put_preferences(url, choice_of(nullptr)).json().at("sponsor").is_null());
  EXPECT_EQ(watch(ad_free, 0), "null");
}

}  // namespace
}  // namespace touchline::testing
