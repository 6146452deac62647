#include "auth/viewer_locator.h"

#include <gmock/gmock.h>

#include "build_paths.h"
#include "model/territories.h"
#include "support/fake_world.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::auth {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const std::string countries = TOUCHLINE_SOURCE_DIR "/tests/auth/sample/GeoIP2-Country-Test.mmdb";
const std::string anonymisers = TOUCHLINE_SOURCE_DIR "/tests/auth/sample/GeoIP2-Anonymous-IP-Test.mmdb";
constexpr const char* in_britain = "81.2.69.142";
constexpr const char* in_sweden = "89.160.20.112";
constexpr const char* proxy = "10.0.0.7";

struct locating : ::testing::Test {
  std::string country_of(std::string_view peer, const std::vector<http::http_field>& fields = {},
                         country_code claimed = {}) {
    return std::string(
        locator->country_of({.fields = fields, .peer = io::ip_address::parse(peer).value()}, claimed).text());
  }

  testing::fake_world world{1};
  std::optional<viewer_locator> locator{std::in_place, world[0],
                                        cluster::geo_settings{.database = countries,
                                                              .trusted_proxies = {"10.0.0.0/29", "fd00::/8"},
                                                              .country_header = "CF-IPCountry"}};
};

TEST_F(locating, finds_addresses_of_both_versions) {
  EXPECT_EQ(country_of(in_britain), "GB");
  EXPECT_EQ(country_of("::ffff:89.160.20.112"), "SE");
  EXPECT_EQ(country_of("2001:218::1"), "JP");
  EXPECT_EQ(country_of("127.0.0.1"), "");
}

TEST_F(locating, prefers_the_claim_and_then_the_header) {
  const std::vector<http::http_field> both{{"cf-ipcountry", "ie"}, {"X-Forwarded-For", in_sweden}};
  EXPECT_EQ(country_of(proxy, both, {{'F', 'R'}}), "FR");
  EXPECT_EQ(country_of(proxy, both), "IE");
  EXPECT_EQ(country_of(proxy, {{"CF-IPCountry", "XX"}, {"X-Forwarded-For", in_sweden}}), "SE");
}

TEST_F(locating, believes_nothing_that_a_viewer_wrote) {
  const std::vector<http::http_field> forged{{"CF-IPCountry", "GB"}, {"X-Forwarded-For", in_britain}};
  EXPECT_EQ(country_of(in_sweden, forged), "SE");
  EXPECT_EQ(country_of("10.0.0.8", forged), "");
  EXPECT_EQ(country_of(proxy, {{"X-Forwarded-For", "81.2.69.142, 89.160.20.112:4711,fd00::1"}}), "SE");
  EXPECT_EQ(country_of(proxy, {{"X-Forwarded-For", in_britain}, {"X-Forwarded-For", "[2001:218::1]:80"}}),
            "JP");
  EXPECT_EQ(country_of(proxy, {{"X-Forwarded-For", "81.2.69.142, unknown"}}), "");
}

TEST_F(locating, refuses_a_file_that_cannot_name_countries) {
  const auto opening = [](const std::string& file) { return [file] { country_database{file}; }; };
  EXPECT_THAT(opening(anonymisers), ThrowsMessage<std::runtime_error>(HasSubstr("has no countries")));
  EXPECT_THAT(opening(countries + ".gz"), ThrowsMessage<std::runtime_error>(HasSubstr("cannot be read")));
  EXPECT_THAT(opening(TOUCHLINE_SOURCE_DIR "/LICENSE"),
              ThrowsMessage<std::runtime_error>(HasSubstr("not a whole MaxMind DB")));
}

TEST_F(locating, keeps_its_database_until_a_whole_one_replaces_it) {
  const testing::scratch_folder folder;
  const std::filesystem::path file = folder.path() / "countries.mmdb";
  std::filesystem::copy_file(countries, file);
  locator.emplace(world[0], cluster::geo_settings{.database = file});
  std::filesystem::resize_file(file, 100);
  std::filesystem::last_write_time(file, {});
  world.run_for(6000);
  EXPECT_EQ(country_of(in_britain), "GB");

  std::string renamed = util::read_file(countries);
  renamed.replace(renamed.find("\x42"
                               "GB") +
                      1,
                  2, "FR");  // a text of two bytes
  util::write_file(file, renamed);
  world.run_for(6000);
  EXPECT_EQ(country_of(in_britain), "FR");
}

TEST(territories, keep_an_unknown_country_out_unless_a_deny_rule_lets_it_in) {
  const auto admits = [](std::string_view body, std::string_view country) {
    return model::admits(std::get<model::territories>(model::parse_territories(body)),
                         model::parse_country(country).value_or(country_code{}));
  };
  EXPECT_TRUE(admits(R"({"allow": ["ie", "GB", "IE"]})", "IE"));
  EXPECT_FALSE(admits(R"({"allow": ["IE", "GB"]})", "SE"));
  EXPECT_FALSE(admits(R"({"allow": ["IE", "GB"]})", ""));
  EXPECT_FALSE(admits(R"({"allow": []})", "GB"));
  EXPECT_FALSE(admits(R"({"deny": ["US", "GB"]})", "GB"));
  EXPECT_FALSE(admits(R"({"deny": ["US"]})", ""));
  EXPECT_TRUE(admits(R"({"deny": ["US"]})", "GB"));
  EXPECT_TRUE(admits(R"({"deny": ["US"], "unknown": "allow"})", ""));
  EXPECT_FALSE(admits(R"({"deny": ["US"], "unknown": "allow"})", "US"));
  EXPECT_TRUE(admits(R"({"deny": []})", ""));
  EXPECT_TRUE(admits(R"({"deny": []})", "US"));
}

TEST(territories, that_could_be_misread_are_refused) {
  for (const char* body : {R"({"allow": ["UK"]})", R"({"deny": ["GBR"]})", R"({"deny": [44]})",
                           R"({"deny": "GB"})", R"({"allow": ["GB"], "deny": ["US"]})", R"({"block": []})",
                           R"({"allow": ["GB"], "unknown": "allow"})",
                           R"({"deny": ["US"], "unknown": false})", "{}", "[[]]", ""}) {
    EXPECT_TRUE(std::holds_alternative<std::string>(model::parse_territories(body))) << body;
  }
}

}  // namespace
}  // namespace touchline::auth
