// How long a session has gone without asking for a segment, in the one byte that a lease round has for it.
#pragma once

#include <algorithm>
#include <optional>

#include "model/types.h"

namespace touchline::sessions {

constexpr millis idle_step_ms = 250;

/// A session's newest request to this machine.
struct last_fetch {
  millis idle_ms = 0;
  bool hung_up = false;  // the viewer has closed it unanswered
};

/// 0 stands for never. Any other time is rounded up, and stops growing at about a minute.
inline char pack_idle(std::optional<millis> idle_ms) {
  return static_cast<char>(idle_ms ? std::min<millis>(*idle_ms / idle_step_ms + 1, 255) : 0);
}

inline std::optional<millis> unpack_idle(char packed) {
  return packed == 0 ? std::nullopt : std::optional(static_cast<unsigned char>(packed) * idle_step_ms);
}

}  // namespace touchline::sessions
