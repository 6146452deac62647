// The JWT from the service's own sign-in, which a viewer shows once, to join.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace touchline::auth {

/// Why the token is refused, or nothing if it is HS256 under `secret`, names a `sub` and has not expired.
std::optional<std::string_view> member_token_fault(std::string_view token, const std::string& secret);

}  // namespace touchline::auth
