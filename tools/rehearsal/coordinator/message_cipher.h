// Messages between a rehearsal's processes are encrypted and authenticated under a key derived from the
// cluster's operator token, which each side reads from its own copy of cluster.json.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace touchline::rehearsal {

constexpr std::uint32_t wire_version = 4;
constexpr std::string_view exchange_path = "/rehearsal";

class message_cipher {
 public:
  enum class direction : std::uint8_t { to_coordinator, to_worker };

  message_cipher(std::string_view operator_token, direction way);

  [[nodiscard]] std::string seal(std::string_view message) const;
  /// Nothing if it was not sealed with this key, in this direction.
  [[nodiscard]] std::optional<std::string> open(std::string_view sealed) const;

 private:
  std::string key_;
};

}  // namespace touchline::rehearsal
