// Makes JWTs as a service's sign-in would, right and wrong.
#pragma once

#include <openssl/bn.h>
#include <openssl/core_names.h>
#include <openssl/ecdsa.h>
#include <openssl/evp.h>

#include <memory>

#include "util/bytes.h"
#include "util/json.h"

namespace touchline::testing {

inline std::string signed_text(const util::json& header, const util::json& claims) {
  return util::to_base64url(util::dump(header)) + "." + util::to_base64url(util::dump(claims));
}

inline std::string hs256_token(const util::json& claims, std::string_view secret,
                               const util::json& header = {{"alg", "HS256"}, {"typ", "JWT"}}) {
  const std::string text = signed_text(header, claims);
  return text + "." + util::to_base64url(util::hmac_sha256(secret, text));
}

/// One key pair of an identity provider.
class provider_key {
 public:
  provider_key(std::string id, std::string algorithm, std::size_t rsa_bits = 2048)
      : id_(std::move(id)),
        algorithm_(std::move(algorithm)),
        key_(algorithm_ == "RS256" ? EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", rsa_bits)
                                   : EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"),
             EVP_PKEY_free) {}

  [[nodiscard]] util::json jwk() const {
    if (algorithm_ == "RS256") {
      return {{"kty", "RSA"},
              {"kid", id_},
              {"n", parameter(OSSL_PKEY_PARAM_RSA_N)},
              {"e", parameter(OSSL_PKEY_PARAM_RSA_E)}};
    }
    return {{"kty", "EC"},
            {"kid", id_},
            {"crv", "P-256"},
            {"x", parameter(OSSL_PKEY_PARAM_EC_PUB_X)},
            {"y", parameter(OSSL_PKEY_PARAM_EC_PUB_Y)}};
  }

  [[nodiscard]] std::string token(const util::json& claims) const {
    const std::string text = signed_text({{"alg", algorithm_}, {"kid", id_}}, claims);
    const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    std::size_t size = EVP_PKEY_get_size(key_.get());
    std::vector<unsigned char> bytes(size);
    EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, key_.get());
    EVP_DigestSign(context.get(), bytes.data(), &size, reinterpret_cast<const unsigned char*>(text.data()),
                   text.size());
    std::string signature(bytes.begin(), bytes.end());
    if (algorithm_ == "ES256") {
      const unsigned char* der = bytes.data();
      ECDSA_SIG* pair = d2i_ECDSA_SIG(nullptr, &der, static_cast<long>(size));
      signature = bytes_of(ECDSA_SIG_get0_r(pair), 32) + bytes_of(ECDSA_SIG_get0_s(pair), 32);
      ECDSA_SIG_free(pair);
    }
    return text + "." + util::to_base64url(signature);
  }

 private:
  static std::string bytes_of(const BIGNUM* number, int size) {
    std::string bytes(size, '\0');
    BN_bn2binpad(number, reinterpret_cast<unsigned char*>(bytes.data()), size);
    return bytes;
  }
  [[nodiscard]] std::string parameter(const char* name) const {
    BIGNUM* number = nullptr;
    EVP_PKEY_get_bn_param(key_.get(), name, &number);
    std::string text = util::to_base64url(bytes_of(number, BN_num_bytes(number)));
    BN_free(number);
    return text;
  }

  std::string id_;
  std::string algorithm_;
  std::shared_ptr<EVP_PKEY> key_;
};

inline std::string key_set(const std::vector<provider_key>& keys) {
  util::json listed = util::json::array();
  for (const provider_key& key : keys) {
    listed.push_back(key.jwk());
  }
  return util::dump({{"keys", listed}});
}

}  // namespace touchline::testing
