// A session's id as viewers and operators see it: 32 hex digits.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/types.h"

namespace touchline {

std::string session_text(const session_id& session);
std::optional<session_id> parse_session(std::string_view text);

/// 16 hex digits, or none if the member is not known.
std::string member_text(member_id member);
std::optional<member_id> parse_member(std::string_view text);

}  // namespace touchline
