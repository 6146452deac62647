#include "auth/public_keys.h"

#include <absl/strings/str_replace.h>
#include <openssl/core_names.h>
#include <openssl/ecdsa.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/param_build.h>

#include <algorithm>

#include "util/bytes.h"
#include "util/json.h"

namespace touchline::auth {
namespace {

constexpr int min_rsa_bits = 2048;
constexpr std::size_t p256_number_bytes = 32;

template <class T>
std::unique_ptr<T, void (*)(T*)> own(T* made, void (*release)(T*)) {
  if (made == nullptr) {
    throw std::bad_alloc();
  }
  return {made, release};
}

const unsigned char* unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

auto number_from(std::string_view big_endian) {
  return own(BN_bin2bn(unsigned_data(big_endian), static_cast<int>(big_endian.size()), nullptr), BN_free);
}

std::string text_in(const util::json& key, const char* name, const std::string& otherwise = "") {
  const auto found = key.find(name);
  return found != key.end() && found->is_string() ? found->get<std::string>() : otherwise;
}

/// Some providers use the ordinary base64 alphabet.
std::string bytes_in(const util::json& key, const char* name) {
  return util::from_base64url(absl::StrReplaceAll(text_in(key, name), {{"+", "-"}, {"/", "_"}})).value_or("");
}

bool is_for_signatures(const util::json& key) {
  const util::json operations = key.value("key_ops", util::json::array({"verify"}));
  return text_in(key, "use", "sig") == "sig" &&
         std::find(operations.begin(), operations.end(), "verify") != operations.end();
}

/// Null if OpenSSL refuses the parameters.
std::shared_ptr<EVP_PKEY> import_key(const char* type, OSSL_PARAM_BLD* builder) {
  const auto parameters = own(OSSL_PARAM_BLD_to_param(builder), OSSL_PARAM_free);
  const auto context = own(EVP_PKEY_CTX_new_from_name(nullptr, type, nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  EVP_PKEY_fromdata_init(context.get());
  EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_PUBLIC_KEY, parameters.get());
  ERR_clear_error();
  return {key, EVP_PKEY_free};
}

std::shared_ptr<EVP_PKEY> rsa_key(const util::json& key) {
  const auto builder = own(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  const auto modulus = number_from(bytes_in(key, "n"));
  const auto exponent = number_from(bytes_in(key, "e"));
  OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_N, modulus.get());
  OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_E, exponent.get());
  return BN_num_bits(modulus.get()) < min_rsa_bits ? nullptr : import_key("RSA", builder.get());
}

std::shared_ptr<EVP_PKEY> p256_key(const util::json& key) {
  std::string point(1, POINT_CONVERSION_UNCOMPRESSED);
  for (const char* name : {"x", "y"}) {
    // Some providers leave out leading zeros, and some add one as a sign.
    std::string coordinate(p256_number_bytes, '\0');
    if (BN_bn2binpad(number_from(bytes_in(key, name)).get(),
                     reinterpret_cast<unsigned char*>(coordinate.data()), p256_number_bytes) < 0) {
      return nullptr;
    }
    point += coordinate;
  }
  const auto builder = own(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, "P-256", 0);
  OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, point.data(), point.size());
  return import_key("EC", builder.get());
}

/// A JWT has the two numbers side by side, and OpenSSL wants them in DER.
std::string to_der(std::string_view signature) {
  if (signature.size() != 2 * p256_number_bytes) {
    return {};
  }
  const auto pair = own(ECDSA_SIG_new(), ECDSA_SIG_free);
  ECDSA_SIG_set0(pair.get(), number_from(signature.substr(0, p256_number_bytes)).release(),
                 number_from(signature.substr(p256_number_bytes)).release());
  std::string der(i2d_ECDSA_SIG(pair.get(), nullptr), '\0');
  auto* out = reinterpret_cast<unsigned char*>(der.data());
  i2d_ECDSA_SIG(pair.get(), &out);
  return der;
}

}  // namespace

bool public_key::verifies(std::string_view message, std::string_view signature) const {
  const std::string encoded = algorithm == "ES256" ? to_der(signature) : std::string(signature);
  const auto context = own(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool valid = EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, key.get()) == 1 &&
                     EVP_DigestVerify(context.get(), unsigned_data(encoded), encoded.size(),
                                      unsigned_data(message), message.size()) == 1;
  ERR_clear_error();  // or this thread's next TLS call would find it
  return valid;
}

std::optional<std::vector<public_key>> parse_key_set(std::string_view text) {
  const util::json set = util::parse_json(text).value_or(nullptr);
  if (!set.contains("keys") || !set.at("keys").is_array()) {
    return std::nullopt;
  }
  std::vector<public_key> keys;
  for (const util::json& each : set.at("keys")) {
    public_key parsed{.id = text_in(each, "kid")};
    if (text_in(each, "kty") == "RSA") {
      parsed.algorithm = "RS256";
      parsed.key = rsa_key(each);
    } else if (text_in(each, "kty") == "EC" && text_in(each, "crv") == "P-256") {
      parsed.algorithm = "ES256";
      parsed.key = p256_key(each);
    }
    if (parsed.key && is_for_signatures(each) && text_in(each, "alg", parsed.algorithm) == parsed.algorithm) {
      keys.push_back(std::move(parsed));
    }
  }
  return keys;
}

}  // namespace touchline::auth
