#include "auth/member_token.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "support/jwt.h"

namespace touchline::auth {
namespace {

using ::testing::HasSubstr;
using testing::hs256_token;
using testing::provider_key;
using util::json;

constexpr std::int64_t now_s = 1'800'000'000;
const std::string secret = "the member secret, of 32 bytes or more";

json claims_with(const json& changes = json::object()) {
  json claims{{"sub", "ana"}, {"exp", now_s + 60}};
  claims.merge_patch(changes);
  return claims;
}

class MemberToken : public ::testing::Test {
 protected:
  [[nodiscard]] std::variant<member, token_fault> read(const std::string& token) const {
    return read_member_token(token, {settings, "cluster", secrets, keys, now_s * 1000});
  }
  [[nodiscard]] std::string cause(const std::string& token) const {
    const auto result = read(token);
    return std::holds_alternative<member>(result) ? "accepted" : std::get<token_fault>(result).cause;
  }
  [[nodiscard]] std::string cause_with(const json& changes) const {
    return cause(hs256_token(claims_with(changes), secret));
  }
  void trust(const std::vector<provider_key>& provider) {
    settings = {.jwks_url = "https://id.example/keys", .issuer = "https://id.example", .audience = "tv"};
    keys = parse_key_set(testing::key_set(provider)).value();
  }

  const json from_provider = claims_with({{"iss", "https://id.example"}, {"aud", "tv"}});
  cluster::sign_in_settings settings;
  std::vector<std::string> secrets{"the next secret, in a rotation", secret};
  std::vector<public_key> keys;
};

TEST_F(MemberToken, OrdinaryOnesAreAccepted) {
  for (const json& changes : std::vector<json>{json::object(),
                                               {{"sub", "é"}, {"exp", 9999999999.5}},
                                               {{"sub", 4711}},
                                               {{"aud", "touchline"}, {"iss", "anyone"}},
                                               {{"aud", {"shop", "touchline"}}},
                                               {{"nbf", now_s + 5}, {"iat", now_s + 5}}}) {
    EXPECT_EQ(cause_with(changes), "accepted") << changes;
  }
}

TEST_F(MemberToken, AWrongClaimIsRefusedWithItsCause) {
  for (const auto& [changes, wanted] : std::vector<std::pair<json, std::string>>{
           {{{"aud", "shop"}}, R"(audience ('aud') is "shop")"},
           {{{"aud", json::array({"shop", "touchline2"})}}, "audience"},
           {{{"aud", json::array()}}, "audience"},
           {{{"exp", (now_s + 60) * 1000}}, "milliseconds"},
           {{{"exp", (now_s - 60) * 1000}}, "milliseconds"},
           {{{"nbf", now_s * 1000}}, "milliseconds"},
           {{{"exp", now_s}}, "expired"},
           {{{"exp", -1}}, "expired"},
           {{{"exp", "never"}}, "must be a number"},
           {{{"exp", nullptr}}, "'exp' is missing"},
           {{{"nbf", now_s + 3600}}, "not valid yet"},
           {{{"sub", nullptr}}, "'sub'"},
           {{{"sub", ""}}, "'sub'"},
           {{{"matches", {1, 2}}}, "'matches' must be a list"},
           {{{"sponsors", {{"aurora", "yes"}}}}, "'sponsors' must be a list"},
           {{{"sponsors", std::vector<std::string>(257, "a")}}, "over 256 sponsors"}}) {
    EXPECT_THAT(cause_with(changes), HasSubstr(wanted)) << changes;
  }
}

TEST_F(MemberToken, AWrongSignatureOrShapeIsRefusedWithItsCause) {
  const std::string good = hs256_token(claims_with(), secret);
  const auto with_header = [](const json& header) { return hs256_token(claims_with(), secret, header); };
  for (const auto& [token, wanted] : std::vector<std::pair<std::string, std::string>>{
           {"", "no member token"},
           {"..", "not a JWT"},
           {"a.b.c", "not a JWT"},
           {"\xff.\xff.\xff", "not a JWT"},
           {with_header(json::array()), "not a JWT"},
           {hs256_token(json::array(), secret), "not a JWT"},
           {std::string(9000, 'a'), "over 8192 bytes"},
           {good.substr(0, good.rfind('.') + 1), "member secret"},
           {good.substr(0, good.size() - 4), "member secret"},
           {good + "AAAA", "member secret"},
           {hs256_token(claims_with(), "another secret"), "member secret"},
           {with_header({{"alg", "HS512"}}), R"(algorithm is "HS512")"},
           {with_header({{"alg", 7}}), "algorithm is 7"},
           {with_header({{"alg", "none"}}), R"(algorithm is "none")"},
           {testing::signed_text({{"alg", "none"}}, claims_with()) + ".", R"(algorithm is "none")"},
           {with_header({{"alg", "HS256"}, {"crit", {"b64"}}}), "'crit'"},
           {with_header({{"alg", "RS256"}}), "jwks_url"}}) {
    EXPECT_THAT(cause(token), HasSubstr(wanted)) << token;
  }
}

TEST_F(MemberToken, ItNamesTheMemberAndWhatTheyMayWatch) {
  const auto limited = std::get<member>(
      read(hs256_token(claims_with({{"matches", "final"}, {"sponsors", json::array()}}), secret)));
  EXPECT_EQ(limited.id, member_named_in({{"sub", "ana"}}, "cluster"));
  EXPECT_NE(limited.id, member_named_in({{"sub", "bo"}}, "cluster"));
  EXPECT_TRUE(allows(limited.matches, "final"));
  EXPECT_FALSE(allows(limited.matches, "semi"));
  EXPECT_FALSE(allows(limited.sponsors, "aurora"));
  EXPECT_TRUE(allows(std::get<member>(read(hs256_token(claims_with(), secret))).sponsors, "aurora"));
}

TEST_F(MemberToken, AProvidersTokenNeedsItsKeyIssuerAndAudience) {
  for (const char* algorithm : {"RS256", "ES256"}) {
    const provider_key key("k1", algorithm);
    trust({provider_key("k0", "ES256"), key});
    settings.accept_member_secret = true;
    EXPECT_EQ(cause(key.token(from_provider)), "accepted");
    EXPECT_THAT(cause(provider_key("k1", algorithm).token(from_provider)), HasSubstr("does not match"));
    EXPECT_TRUE(std::get<token_fault>(read(provider_key("k2", "ES256").token(from_provider))).unknown_key);
    EXPECT_THAT(cause(key.token(claims_with({{"aud", "tv"}}))), HasSubstr("issuer"));
    EXPECT_THAT(cause(key.token(claims_with({{"iss", "https://evil"}, {"aud", "tv"}}))), HasSubstr("issuer"));
    EXPECT_THAT(cause(key.token(claims_with({{"iss", "https://id.example"}}))), HasSubstr("audience"));
    EXPECT_NE(cause(hs256_token(from_provider, util::dump(key.jwk()), {{"alg", "HS256"}, {"kid", "k1"}})),
              "accepted");
  }
}

TEST_F(MemberToken, WithAProviderTheMemberSecretMustBeAskedFor) {
  trust({});
  EXPECT_THAT(cause_with(json::object()), HasSubstr("accept_member_secret"));
  EXPECT_THAT(cause(hs256_token(from_provider, secret)), HasSubstr("accept_member_secret"));
  settings.accept_member_secret = true;
  EXPECT_EQ(cause_with(json::object()), "accepted");
}

TEST_F(MemberToken, AnAccessTokenWithNoAudienceNamesItsClient) {
  const provider_key key("k1", "ES256");
  trust({key});
  const auto cause_of = [&](json changes) {
    changes["iss"] = settings.issuer;
    return cause(key.token(claims_with(changes)));
  };
  EXPECT_EQ(cause_of({{"client_id", "tv"}}), "accepted");
  EXPECT_EQ(cause_of({{"azp", "tv"}}), "accepted");
  EXPECT_THAT(cause_of({{"client_id", "shop"}}), HasSubstr(R"(('client_id') is "shop")"));
  EXPECT_THAT(cause_of({{"client_id", "tv"}, {"aud", "shop"}}), HasSubstr(R"(('aud') is "shop")"));
}

TEST_F(MemberToken, EntitlementsAreReadAsProvidersWriteThem) {
  for (const char* claim : {"matches", "custom:matches", "https://tv.example/matches"}) {
    for (const json& value : std::vector<json>{
             {"semi", "cup"}, "semi,cup", "semi, cup", "semi cup", "[semi, cup]", R"(["semi","cup"])"}) {
      const auto found = std::get<member>(read(hs256_token(claims_with({{claim, value}}), secret)));
      EXPECT_TRUE(allows(found.matches, "semi") && allows(found.matches, "cup")) << claim << value;
      EXPECT_FALSE(allows(found.matches, "final")) << claim << value;
    }
  }
  const auto found = std::get<member>(read(
      hs256_token(claims_with({{"custom:matches", ""}, {"custom:sponsors", "Big Bank,aurora"}}), secret)));
  EXPECT_FALSE(allows(found.matches, "final") || allows(found.sponsors, "Big"));
  EXPECT_TRUE(allows(found.sponsors, "Big Bank"));
}

TEST_F(MemberToken, AListMeansTheSameHoweverItIsWritten) {
  std::string most = "a";
  for (int name = 1; name < 256; ++name) {
    most += ",a";
  }
  EXPECT_EQ(cause_with({{"sponsors", most}}), "accepted");
  EXPECT_THAT(cause_with({{"sponsors", most + ",a"}}), HasSubstr("over 256 sponsors"));
  json claims = claims_with({{"custom:matches", {"cup"}}, {"sponsors", {"*", "aurora"}}});
  claims["matches"] = nullptr;
  const auto found = std::get<member>(read(hs256_token(claims, secret)));
  EXPECT_FALSE(allows(found.matches, "final"));
  EXPECT_TRUE(allows(found.sponsors, "zest"));
  EXPECT_THAT(cause_with({{"aud", {{"x", settings.audience}}}}), HasSubstr("audience"));
}

TEST_F(MemberToken, AClaimThatTheSettingsNameIsRequired) {
  settings.matches_claim = "tv.passes";
  const auto allows_final = [&](const json& changes) {
    return allows(std::get<member>(read(hs256_token(claims_with(changes), secret))).matches, "final");
  };
  EXPECT_THAT(cause_with({{"matches", {"final"}}}), HasSubstr(R"(has no "tv.passes")"));
  EXPECT_TRUE(allows_final({{"tv.passes", {"final"}}}));
  EXPECT_TRUE(allows_final({{"tv.passes", "*"}}));
  EXPECT_FALSE(allows_final({{"tv", {{"passes", {"semi"}}}}, {"matches", {"final"}}}));
  settings.sponsors_claim = "brands";
  EXPECT_THAT(cause_with({{"tv.passes", "*"}}), HasSubstr(R"(has no "brands")"));
}

TEST(KeySet, LeavesOutWhatCannotCheckAToken) {
  const json good = provider_key("good", "ES256").jwk();
  json listed{good, provider_key("weak", "RS256", 1024).jwk(), 7, {{"kty", "oct"}, {"k", "c2VjcmV0"}}};
  for (const json& change :
       std::vector<json>{{{"use", "enc"}}, {{"alg", "ES384"}}, {{"y", "AAAA"}}, {{"key_ops", {"encrypt"}}}}) {
    listed.emplace_back(good).merge_patch(change);
  }
  const auto keys = parse_key_set(util::dump({{"keys", listed}})).value();
  ASSERT_EQ(keys.size(), 1U);
  EXPECT_EQ(keys.front().id, "good");
}

TEST(KeySet, AnEmptyOneIsNotTheSameAsNone) {
  EXPECT_TRUE(parse_key_set(R"({"keys": []})").value().empty());
  for (const char* text : {"<html>", "", "[]", R"({"error": "down"})", R"({"keys": null})"}) {
    EXPECT_FALSE(parse_key_set(text)) << text;
  }
}

TEST_F(MemberToken, AKeyMayHaveASignByteOrdinaryBase64AndNoId) {
  for (const char* algorithm : {"RS256", "ES256"}) {
    const provider_key key("k1", algorithm);
    json jwk = key.jwk();
    for (const char* name : {"x", "y", "n"}) {
      jwk[name] = absl::Base64Escape('\0' + util::from_base64url(jwk.value(name, "")).value());
    }
    jwk.erase("kid");
    trust({});
    keys = parse_key_set(util::dump({{"keys", {jwk}}})).value();
    EXPECT_EQ(cause(key.token(from_provider)), "accepted");
  }
}

TEST_F(MemberToken, gives_the_members_screens_and_country) {
  const auto with = [this](const json& claims) {
    return std::get<member>(read(hs256_token(claims_with(claims), secret)));
  };
  EXPECT_EQ(with({{"screens", 2}}).screens, 2);
  EXPECT_EQ(with({{"custom:screens", "3"}}).screens, 3);
  EXPECT_EQ(with(json::object()).screens, std::nullopt);
  for (const json& wrong : {json(0), json(-1), json(1.5), json(101), json(1e30), json("two"), json(true)}) {
    EXPECT_THAT(cause_with({{"screens", wrong}}), HasSubstr("a whole number from 1 to 100")) << wrong;
  }
  EXPECT_EQ(with({{"https://tv.example/country", "ie"}}).country.text(), "IE");
  EXPECT_TRUE(with({{"country", "Ireland"}}).unreadable_country);
  EXPECT_FALSE(with({{"country", ""}}).unreadable_country);
}

}  // namespace
}  // namespace touchline::auth
