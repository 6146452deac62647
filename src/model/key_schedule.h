// When a protected match changes its content key. It counts video and reads no clock, so the origin that
// seals a segment and the edge that announces it agree.
#pragma once

#include <cstdint>

#include "model/match.pb.h"

namespace touchline::model {

/// As many as Chromium asks for at once.
constexpr std::size_t max_keys_in_licence = 128;

/// Whether the segment that follows one of this length has the next key.
inline bool rotates_after(const key_schedule& keys, std::uint32_t duration_ms) {
  return keys.has_next() && keys.played_ms() + duration_ms >= keys.due_ms();
}

/// Otherwise they come from a key service, and are never given to a player.
inline bool makes_own_keys(const catalogue& choices) {
  return choices.has_protection() && choices.protection().cpix_url().empty();
}

}  // namespace touchline::model
