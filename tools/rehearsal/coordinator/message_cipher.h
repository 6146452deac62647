// Messages between a rehearsal's processes are encrypted and authenticated under a key derived from the
// cluster's operator token, which each side reads from its own copy of cluster.json.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

#include "util/secret_box.h"

namespace touchline::rehearsal {

constexpr std::uint32_t wire_version = 6;
constexpr std::string_view exchange_path = "/rehearsal";

class message_cipher : public util::secret_box {
 public:
  enum class direction : std::uint8_t { to_coordinator, to_worker };

  message_cipher(std::string_view operator_token, direction way)
      : secret_box(fmt::format("touchline rehearsal {} {}", static_cast<int>(way), operator_token)) {}
};

}  // namespace touchline::rehearsal
