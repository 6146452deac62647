// The part of a session's record that decides which later writes are admitted: the versions that have been
// reserved, each sender's last attempt, and the session's end. Like the rest of the record, it only grows.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "model/types.h"
#include "sessions/model/member_sessions.h"

namespace touchline::sessions {

/// A session remembers the senders that wrote most recently.
constexpr std::size_t max_senders = 16;
constexpr segment_number never_ended = std::numeric_limits<segment_number>::max();

/// A sender's highest numbered attempt at changing the preferences.
struct last_attempt {
  std::uint64_t sender = 0;
  std::uint32_t number = 0;
  /// Tells one request from a copy of it that a proxy made. 0 once two have been seen.
  std::uint64_t request_id = 0;
  std::uint64_t version = 0;  // the highest that the sender has reserved
  bool operator==(const last_attempt&) const = default;
};

struct session_control {
  /// Receipts for this segment and later ones are no longer taken.
  segment_number ended_from = never_ended;
  std::uint64_t reserved_version = 0;
  std::vector<last_attempt> attempts;  // in order of sender
  member_sessions member;              // only in a member's record, which has nothing else

  [[nodiscard]] bool ended() const { return ended_from != never_ended; }
  [[nodiscard]] bool empty() const {
    return !ended() && reserved_version == 0 && attempts.empty() && member.empty();
  }
  /// Another request has used this attempt's number or a higher one.
  [[nodiscard]] bool supersedes(const last_attempt& attempt) const;
  bool operator==(const session_control&) const = default;
};

/// Commutative and idempotent, and associative up to `max_senders`. Past that, copies still converge.
session_control merged(session_control a, const session_control& b);

/// Equal values have equal bytes.
std::string encode(const session_control& control);
/// False if the bytes are malformed.
bool decode(std::string_view bytes, session_control& out);

}  // namespace touchline::sessions
