#include "io/tls_keys.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <cstring>
#include <memory>
#include <stdexcept>

namespace touchline::io {
namespace {

// NOLINTBEGIN(*-const-cast): OpenSSL only reads them
OSSL_PARAM bytes_parameter(const char* name, const void* bytes, std::size_t size) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(bytes), size);
}

OSSL_PARAM text_parameter(const char* name, const char* text) {
  return OSSL_PARAM_construct_utf8_string(name, const_cast<char*>(text), 0);
}
// NOLINTEND(*-const-cast)

}  // namespace

traffic_keys::traffic_keys(std::string_view secret) : secret_bytes_(secret.size()) {
  if (secret.size() != 32 && secret.size() != sha384_bytes) {
    throw std::invalid_argument("a TLS traffic secret has 32 or 48 bytes");
  }
  std::memcpy(secret_.data(), secret.data(), secret.size());
  derive();
}

traffic_keys::~traffic_keys() {
  explicit_bzero(iv_.data(), iv_.size());
  explicit_bzero(key_.data(), key_.size());
  explicit_bzero(secret_.data(), secret_.size());
}

/// HKDF-Expand-Label of the secret, with no context.
void traffic_keys::expand(std::string_view label, std::span<unsigned char> into) const {
  constexpr std::string_view prefix = "tls13 ";
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr), EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(function.get()),
                                                                          EVP_KDF_CTX_free);
  const std::array parameters{text_parameter(OSSL_KDF_PARAM_MODE, "EXPAND_ONLY"),
                              text_parameter(OSSL_KDF_PARAM_DIGEST, is_aes_256() ? "SHA384" : "SHA256"),
                              bytes_parameter(OSSL_KDF_PARAM_KEY, secret_.data(), secret_bytes_),
                              bytes_parameter(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
                              bytes_parameter(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
                              OSSL_PARAM_construct_end()};
  if (EVP_KDF_derive(context.get(), into.data(), into.size(), parameters.data()) != 1) {
    throw std::runtime_error("cannot derive a TLS traffic key");
  }
}

void traffic_keys::derive() {
  expand("key", std::span(key_).first(key().size()));
  expand("iv", iv_);
  sequence_ = 0;
}

void traffic_keys::update() {
  decltype(secret_) next{};
  expand("traffic upd", std::span(next).first(secret_bytes_));
  secret_ = next;
  updated_ = true;
  explicit_bzero(next.data(), next.size());
  derive();
}

aes_gcm::nonce traffic_keys::next_nonce() {
  aes_gcm::nonce once = iv_;
  for (std::size_t i = 0; i < sizeof sequence_; ++i) {
    once[once.size() - 1 - i] ^= static_cast<unsigned char>(sequence_ >> (8 * i));
  }
  ++sequence_;
  return once;
}

}  // namespace touchline::io
