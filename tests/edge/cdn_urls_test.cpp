#include <gmock/gmock.h>

#include "edge/cdn/cdn_signer.h"
#include "edge/cdn/shared_object.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::edge {
namespace {

model::seal sealed_at(millis sealed_ms) {
  model::seal sealed;
  sealed.set_sealed_ms(sealed_ms);
  return sealed;
}

// The token was made with Python's hmac.
TEST(cdn_urls, can_be_signed_with_an_hmac_that_lets_a_player_add_parameters) {
  const cdn_signer signer({.url = "https://cdn", .signing = "hmac-sha256"}, [] { return "secret"; });
  EXPECT_EQ(signer.url_of("/v1/shared/1/2/0/3.m4s", 1'800'000'000'000 - cdn_url_lifetime_ms),
            "https://cdn/v1/shared/1/2/0/3.m4s"
            "?token=HS256-dH5Mlz3E7UV8q-ptg-nx2c9GZN8oKgTEgTk1XdGQRl4&expires=1800000000"
            "&token_ignore_params=true");
}

TEST(cdn_urls, last_for_thirty_seconds_and_name_the_edge_for_a_miss) {
  const cdn_signer signer({.url = "https://cdn"}, [] { return "secret"; });
  EXPECT_THAT(signer.url_of("/a", 1'000'000, 7), ::testing::ContainsRegex("&expires=1030&.*&edge=7$"));
}

TEST(cdn_urls, are_not_signed_with_a_key_that_the_cdn_could_not_have) {
  const testing::scratch_folder scratch;
  const std::string file = scratch.path() / "key";
  for (const auto& [signing, key, mend] : {std::tuple("akamai", "not hex", "hex digits"),
                                           {"akamai", "abc", "hex digits"},
                                           {"hmac-sha256", " \n", "must hold the key"},
                                           {"cloudfront", "0123", "ECDSA"}}) {
    util::write_file(file, key);
    const cluster::cdn_settings cdn{.url = "https://cdn", .signing = signing, .key_file = file};
    EXPECT_THAT([&cdn] { cdn_signer(cdn, nullptr); },
                ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr(mend)));
  }
}

TEST(cdn_urls, give_each_object_a_path_of_its_own) {
  const model::seal sealed = sealed_at(5);
  std::vector<shared_object> all{shared_object::of(sealed, {1, 3, 2})};
  all.emplace_back(all.front()).init = true;
  for (const bool flags : {false, true}) {
    for (const ad_window ads : {ad_window{{4}, 1, 0}, ad_window{{4}, 1, 2}, ad_window{{4, 0}, 2, 2}}) {
      all.push_back(shared_object::of(sealed, {.match = 1, .encrypts_bands = flags, .ads = ads}));
    }
    for (const combination variant : {combination{}, combination{1, 2, no_sponsor}, combination{1, 2, 3, 4},
                                      combination{1, 2, 3, 4, picture_choice::clean}}) {
      all.push_back(shared_object::of(sealed, {.match = 1, .encrypts_bands = flags}, variant));
      all.push_back(shared_object::of(sealed, {.match = 1, .encrypts_bands = flags, .clean = true}, variant));
    }
    all.push_back(shared_object::of(sealed, {.match = 1, .encrypts_bands = flags}));
  }
  for (const shared_object& each : all) {
    EXPECT_EQ(shared_object::parse(each.path()), each) << each.path();
  }
}

TEST(cdn_urls, give_an_object_one_spelling) {
  for (const std::string path :
       {"1/2/0/03.m4s", "1/2/0/3.m4s/", "1/2/65536/3.m4s", "1/2/0/3", "/1/2/0/3.m4s", "x/2/0/3.m4s",
        "1/2/0/c/3.m4s", "1/2/0/c01/3.m4s", "1/2/0/c1eb/3.m4s", "1/2/0/c1/3.mp4", "1/2/0/a1/3.m4s",
        "1/2/0/a1-2-3-4/3.m4s", "1/2/0/a1-256/3.m4s", "1/2/0/x/3.m4s"}) {
    EXPECT_EQ(shared_object::parse("/v1/shared/" + path), std::nullopt) << path;
  }
}

TEST(cdn_urls, name_another_object_once_a_number_has_been_given_to_another_segment) {
  EXPECT_NE(shared_object::of(sealed_at(5), {}).path(), shared_object::of(sealed_at(6), {}).path());
}

}  // namespace
}  // namespace touchline::edge
