// Territories and screens, as the operator and a client see them.
#include <gmock/gmock.h>

#include "build_paths.h"
#include "media/slate.h"
#include "support/ffmpeg.h"
#include "support/jwt.h"
#include "support/program.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using util::json;

const std::string from_sweden = "X-Forwarded-For: 89.160.20.112\r\n";
const std::string from_britain = "X-Forwarded-For: 81.2.69.142\r\n";

class Rights : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.create_match("final");
    ASSERT_EQ(cluster.ask_origins("PUT", "/v1/matches/final/init", cluster.file().publisher_token, video.init)
                      .status /
                  100,
              2);
    cluster.publish_segment("final", 0, video.segments[0], start_ms);
  }

  [[nodiscard]] answer join(const json& claims, const std::string& headers = {}) const {
    json all{{"sub", std::to_string(util::random_u64())}, {"exp", (wall_ms() / 1000) + 600}};
    all.update(claims);
    answer got;
    eventually([&] {
      got = http("POST", cluster.url("s0-m0") + "/v1/matches/final/sessions",
                 hs256_token(all, cluster.file().member_secret), usual_choice, headers);
      return got.status != 404 && got.status != 503;
    });
    return got;
  }
  [[nodiscard]] answer set_rights(std::string_view rule) const {
    return cluster.overwrite("PUT", "/v1/matches/final/rights", cluster.file().operator_token, rule);
  }
  /// At the first of the session's URLs that answers.
  static answer get(const answer& joined, segment_number number, const std::string& headers = {}) {
    answer got;
    std::size_t turn = 0;
    eventually([&, urls = joined.json().at("urls").get<std::vector<std::string>>()] {
      got = http("GET", fmt::format("{}/{}.m4s", urls[turn++ % urls.size()], number), {}, {}, headers);
      return got.status == 200 || got.status == 403;
    });
    return got;
  }
  void expect_slate(const answer& got, segment_number number) const {
    EXPECT_TRUE(got.body.ends_with(media::slate_of(video.init, video.segments[number]))) << got.status;
    EXPECT_EQ(got.headers.at("Touchline-Blackout"), std::to_string(number));
    EXPECT_EQ(receipt_in(got.body), "");
  }
  void expect_match(const answer& got, segment_number number) const {
    EXPECT_TRUE(got.body.ends_with(video.segments[number])) << got.status;
  }

  const hls_output video =
      encode_hls("-f lavfi -i testsrc2=s=160x96:r=25:d=8 -f lavfi -i sine=d=8 -pix_fmt yuv420p");
  running_cluster cluster{
      {.sites = 3,
       .machines = 1,
       .capacity = 100,
       .geo = {.database = TOUCHLINE_SOURCE_DIR "/tests/auth/sample/GeoIP2-Country-Test.mmdb",
               .trusted_proxies = {"127.0.0.0/8"}}}};
  const millis start_ms = wall_ms() - 6000;
};

TEST_F(Rights, black_out_a_country_in_mid_match_through_a_lost_site_until_they_are_lifted) {
  const answer by_claim = join({{"country", "SE"}}, from_britain);
  const answer by_address = join(json::object(), from_sweden);
  expect_match(get(by_claim, 0), 0);

  EXPECT_THAT(set_rights(R"({"allow": ["UK"]})").body, HasSubstr("United Kingdom"));
  EXPECT_EQ(set_rights(R"({"allow": ["ie", "GB"]})").body, R"({"allow":["GB","IE"]})");
  EXPECT_EQ(http("PUT", cluster.url("origin0") + "/v1/matches/final/rights?after=0",
                 cluster.file().operator_token, R"({"deny": []})")
                .status,
            409);
  cluster.publish_segment("final", 1, video.segments[1], start_ms + 2000);
  expect_slate(get(by_claim, 1, from_britain), 1);
  expect_slate(get(by_claim, 0), 0);
  expect_slate(get(by_address, 1, from_sweden), 1);
  expect_match(get(by_address, 1, from_britain), 1);

  const answer refused = join(json::object(), from_sweden);
  EXPECT_EQ(refused.status, 403);
  EXPECT_EQ(refused.json().at("country"), "SE");
  EXPECT_THAT(join(json::object()).body, HasSubstr("cannot tell"));
  EXPECT_EQ(join({{"country", "Sweden"}}, from_britain).status, 401);
  EXPECT_EQ(join({{"country", "IE"}}, from_sweden).status, 201);

  cluster.kill(cluster.node_at(by_claim.json().at("urls").at(0).get<std::string>()));
  cluster.publish_segment("final", 2, video.segments[2], start_ms + 4000);
  expect_slate(get(by_claim, 2), 2);

  EXPECT_EQ(set_rights(R"({"deny": []})").status, 200);
  EXPECT_EQ(cluster.operate("origin1", "/v1/matches/final/rights").body, R"({"deny":[]})");
  cluster.publish_segment("final", 3, video.segments[3], start_ms + 6000);
  expect_match(get(by_claim, 3), 3);
}

TEST_F(Rights, come_back_with_a_backup) {
  const std::filesystem::path folder = cluster.dir() / "backup";
  ASSERT_THAT(run_program({"rights", "final", "--cluster", cluster.dir(), "--deny", "se,US"}).output,
              HasSubstr("everywhere but in SE, US"));
  ASSERT_EQ(run_program({"backup", "--cluster", cluster.dir(), folder}).status, 0);
  ASSERT_EQ(run_program({"rights", "final", "--cluster", cluster.dir(), "--everywhere"}).status, 0);
  const std::vector<ctl::node_record> nodes = cluster.file().nodes;
  for (const ctl::node_record& node : nodes) {
    cluster.kill(node.name);
  }
  ASSERT_EQ(run_program({"restore", "--settings", cluster.file().settings_file, folder}).status, 0);
  for (const ctl::node_record& node : nodes) {
    cluster.restart(node.name);
  }
  cluster.wait_until_healthy();
  EXPECT_EQ(join({{"country", "SE"}}).status, 403);
  EXPECT_EQ(join({{"country", "GB"}}).status, 201);
}

TEST_F(Rights, a_screens_claim_replaces_the_limit_on_sessions) {
  const json one{{"sub", "ana"}, {"screens", 1}};
  const answer first = join(one);
  const answer second = join(one);
  EXPECT_TRUE(eventually([&] { return get(first, 0).status == 403; }));
  expect_match(get(second, 0), 0);
}

}  // namespace
}  // namespace touchline::testing
