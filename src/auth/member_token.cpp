#include "auth/member_token.h"

#include <algorithm>
#include <cctype>
#include <jwt/jwt.hpp>

namespace touchline::auth {

std::optional<std::string_view> member_token_fault(std::string_view token, const std::string& secret) {
  constexpr std::size_t longest = 4096;
  constexpr std::string_view not_valid =
      "The member token is not a JWT signed with HS256 under this cluster's member secret. Sign in again.";
  if (token.empty()) {
    return "There is no member token. Send it as 'Authorization: Bearer TOKEN'.";
  }
  // The library trusts its input to be base64url, and to have a signature.
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
  };
  if (token.size() > longest || !std::ranges::all_of(token, allowed) || std::ranges::count(token, '.') != 2 ||
      token.ends_with('.')) {
    return not_valid;
  }
  try {
    std::error_code error;
    const auto decoded = jwt::decode(std::string(token), jwt::params::algorithms({"HS256"}), error,
                                     jwt::params::secret(secret), jwt::params::verify(true));
    if (error == jwt::VerificationErrc::TokenExpired) {
      return "The member token has expired. Sign in again.";
    }
    if (error || decoded.header().algo() != jwt::algorithm::HS256) {
      return not_valid;
    }
    if (!decoded.payload().has_claim("sub") || !decoded.payload().has_claim("exp")) {
      return "The member token lacks a claim. It needs both 'sub' and 'exp'.";
    }
    if (decoded.payload().get_claim_value<double>("exp") < 0) {  // the library reads it as unsigned
      return not_valid;
    }
    return std::nullopt;
  } catch (const std::exception&) {  // a claim of the wrong type
    return not_valid;
  }
}

}  // namespace touchline::auth
