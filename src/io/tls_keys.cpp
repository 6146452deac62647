#include "io/tls_keys.h"

#include <cstring>
#include <stdexcept>

#include "io/tls_kdf.h"

namespace touchline::io {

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

void traffic_keys::expand(std::string_view label, std::span<unsigned char> into) const {
  expand_label({reinterpret_cast<const char*>(secret_.data()), secret_bytes_}, label, "", into);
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
