#include "edge/cdn/cdn_urls.h"

#include <gtest/gtest.h>

namespace touchline::edge {
namespace {

model::seal sealed_at(millis sealed_ms) {
  model::seal sealed;
  sealed.set_match(1);
  sealed.set_number(3);
  sealed.set_duration_ms(2000);
  sealed.set_sealed_ms(sealed_ms);
  return sealed;
}

// The token was made with Python's hmac.
TEST(cdn_urls, can_be_signed_with_an_hmac_that_lets_a_player_add_parameters) {
  EXPECT_EQ(signed_query("hmac-sha256", "secret", "/v1/shared/1/2/0/3.m4s", 1'800'000'000),
            "?token=HS256-dH5Mlz3E7UV8q-ptg-nx2c9GZN8oKgTEgTk1XdGQRl4&expires=1800000000"
            "&token_ignore_params=true");
}

TEST(cdn_urls, give_an_object_one_spelling) {
  const shared_object init = shared_object::of(sealed_at(5), 2, true);
  EXPECT_EQ(shared_object::parse(init.path()), init);
  for (const char* path : {"/v1/shared/1/2/0/03.m4s", "/v1/shared/1/2/0/3.m4s/", "/v1/shared/1/2/65536/3.m4s",
                           "/v1/shared/1/2/0/3", "/v1/shared//1/2/0/3.m4s", "/v1/shared/x/2/0/3.m4s"}) {
    EXPECT_EQ(shared_object::parse(path), std::nullopt) << path;
  }
}

TEST(cdn_urls, name_another_object_once_a_number_has_been_given_to_another_segment) {
  EXPECT_NE(shared_object::of(sealed_at(5), 0).path(), shared_object::of(sealed_at(6), 0).path());
}

TEST(cdn_urls, last_for_thirty_segments_and_outlive_a_rotation) {
  std::string secret = "old";
  cdn_urls urls({.url = "https://cdn"}, [&secret] { return secret; });
  const std::string first = urls.of(sealed_at(1'000'000), 0);
  EXPECT_NE(first.find("&expires=1060&"), std::string::npos) << first;
  secret = "new";
  urls.forget_expired(1'059'000);
  EXPECT_EQ(urls.of(sealed_at(1'000'000), 0), first);
}

}  // namespace
}  // namespace touchline::edge
