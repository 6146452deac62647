// The keys of one direction of a TLS 1.3 connection with AES-GCM (RFC 8446, 5.3, 7.2 and 7.3).
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "io/aes_gcm.h"

namespace touchline::io {

class traffic_keys {
 public:
  /// A secret of 32 bytes is for TLS_AES_128_GCM_SHA256, and one of 48 for TLS_AES_256_GCM_SHA384.
  explicit traffic_keys(std::string_view secret);
  /// A copy would repeat nonces.
  traffic_keys(const traffic_keys&) = delete;
  traffic_keys& operator=(const traffic_keys&) = delete;
  ~traffic_keys();

  /// Moves on to the next secret, as a KeyUpdate message announces.
  void update();
  aes_gcm::nonce next_nonce();

  [[nodiscard]] std::span<const unsigned char> key() const { return {key_.data(), is_aes_256() ? 32U : 16U}; }
  /// How many nonces this key has given out.
  [[nodiscard]] std::uint64_t records() const { return sequence_; }
  [[nodiscard]] bool updated() const { return updated_; }

 private:
  static constexpr std::size_t sha384_bytes = 48;

  [[nodiscard]] bool is_aes_256() const { return secret_bytes_ == sha384_bytes; }
  void expand(std::string_view label, std::span<unsigned char> into) const;
  void derive();

  std::uint64_t sequence_ = 0;
  std::uint32_t secret_bytes_;
  bool updated_ = false;
  aes_gcm::nonce iv_{};
  std::array<unsigned char, 32> key_{};
  std::array<unsigned char, sha384_bytes> secret_{};
};

}  // namespace touchline::io
