#include "auth/member_token.h"

#include <gtest/gtest.h>
#include <openssl/hmac.h>

#include "util/bytes.h"

namespace touchline::auth {
namespace {

const std::string secret = "the member secret";
constexpr std::string_view hs256 = R"({"alg":"HS256","typ":"JWT"})";
constexpr std::string_view claims = R"({"sub":"ana","exp":9999999999})";

std::string token(std::string_view header, std::string_view payload, const EVP_MD* digest = EVP_sha256(),
                  const std::string& key = secret) {
  const std::string text = util::to_base64url(header) + "." + util::to_base64url(payload);
  std::string mac(EVP_MD_get_size(digest), '\0');
  HMAC(digest, key.data(), static_cast<int>(key.size()), reinterpret_cast<const unsigned char*>(text.data()),
       text.size(), reinterpret_cast<unsigned char*>(mac.data()), nullptr);
  return text + "." + util::to_base64url(mac);
}

TEST(member_token, a_good_one_is_taken) {
  EXPECT_EQ(member_token_fault(token(hs256, claims), secret), std::nullopt);
  EXPECT_EQ(member_token_fault(token(R"({"alg":"HS256"})", R"({"sub":"é","exp":9999999999.5})"), secret),
            std::nullopt);
}

TEST(member_token, every_other_is_refused) {
  const std::string good = token(hs256, claims);
  const std::string unsigned_part = good.substr(0, good.rfind('.') + 1);
  for (const std::string& bad : {
           std::string(),
           std::string(".."),
           std::string("a.b.c"),
           std::string("\xff.\xff.\xff"),
           unsigned_part,
           good.substr(0, good.size() - 4),
           good + "AAAA",
           token(hs256, claims, EVP_sha256(), "another secret"),
           token(R"({"alg":"HS512"})", claims, EVP_sha512()),
           token(R"({"alg":"RS256"})", claims),
           token(R"({"alg":"made up"})", claims),
           token(R"({"alg":7})", claims),
           token(R"({"alg":"none"})", claims),
           util::to_base64url(R"({"alg":"none"})") + "." + util::to_base64url(claims) + ".",
           token("[]", claims),
           token(hs256, "[]"),
           token(hs256, R"({"sub":"ana"})"),
           token(hs256, R"({"exp":9999999999})"),
           token(hs256, R"({"sub":"ana","exp":1000})"),
           token(hs256, R"({"sub":"ana","exp":-1})"),
           token(hs256, R"({"sub":"ana","exp":"never"})"),
           token(hs256, R"({"sub":"ana","exp":9999999999,"nbf":9999999998})"),
       }) {
    EXPECT_TRUE(member_token_fault(bad, secret)) << bad;
  }
}

}  // namespace
}  // namespace touchline::auth
