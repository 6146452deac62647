// Encrypts and authenticates whole messages, with libsodium.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace touchline::util {

class secret_box {
 public:
  /// Its key is the hash of the secret.
  explicit secret_box(std::string_view secret);

  [[nodiscard]] std::string seal(std::string_view message) const;
  /// Nothing if it was not sealed with this key.
  [[nodiscard]] std::optional<std::string> open(std::string_view sealed) const;

 private:
  std::string key_;
};

// X25519. Every key is 32 bytes, and a private one is any random bytes. These throw for other keys.
std::string public_key_of(std::string_view private_key);
std::string shared_secret(std::string_view private_key, std::string_view others_public_key);

}  // namespace touchline::util
