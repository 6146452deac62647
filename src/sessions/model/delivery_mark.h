// How a partition shows that some edge has deliveries which it has not stored, or had when it stopped.
// Each run of an edge has a record of its own, whose reserved version is odd for as long as that is so.
#pragma once

#include "sessions/model/record_codec.h"

namespace touchline::sessions {

/// No session's key has this low half, since that is random.
constexpr std::uint64_t delivery_mark_key_low = 3;

/// `serial` must rise with each mark that the writer makes.
inline void pack_delivery_mark(std::string& out, std::uint32_t writer, std::uint64_t serial, bool unstored) {
  pack(out, {delivery_mark_key_low, writer},
       record{.control = control_ref({.reserved_version = 2 * serial + (unstored ? 1 : 0)})});
}

inline bool marks_unstored_deliveries(const session_key& key, const record& held) {
  return key.low == delivery_mark_key_low && held.control->reserved_version % 2 == 1;
}

}  // namespace touchline::sessions
