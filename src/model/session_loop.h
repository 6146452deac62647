// Which of an edge's viewer loops owns a session. That loop has its slot, its lease and its sockets.
#pragma once

#include <cstdint>

#include "model/types.h"

namespace touchline {

/// It goes by the high bits, since lots that are drawn among one loop's viewers go by the low ones.
constexpr std::uint32_t loop_of(const session_id& session, std::uint32_t loops) {
  return static_cast<std::uint32_t>(session.random >> 32) % loops;
}

/// One of an edge's viewer loops. Their number is fixed when the edge starts.
struct loop_index {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  [[nodiscard]] constexpr bool owns(const session_id& session) const {
    return loop_of(session, count) == index;
  }
};

}  // namespace touchline
