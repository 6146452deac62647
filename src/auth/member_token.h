// The JWT from the service's own sign-in, which a viewer shows once, to join.
// No claim is read until the signature holds, and the algorithm picks the kind of key, never the reverse.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "auth/public_keys.h"
#include "cluster/config/settings.h"
#include "model/types.h"
#include "util/json.h"

namespace touchline::auth {

/// The names that a token allows. Nothing means all of them.
using allow_list = std::optional<std::vector<std::string>>;

bool allows(const allow_list& list, std::string_view name);
/// A list of sponsors, as a session's URL carries it.
sponsor_filter filter_of(const allow_list& sponsors);

struct member {
  member_id id = 0;
  allow_list matches;
  allow_list sponsors;
  std::optional<std::uint32_t> screens;  // in place of max_sessions
  country_code country;
  /// The claim is there, and is no country's code. Some providers' is free text, so it matters only to a
  /// match that has territories.
  bool unreadable_country = false;
  country_code located;  // of the join, if there is no claim
};

struct token_rules {
  const cluster::sign_in_settings& settings;
  std::string_view cluster_id;
  std::span<const std::string> secrets;  // for HS256
  std::span<const public_key> public_keys;
  millis now_ms = 0;  // Unix
};

struct token_fault {
  std::string cause;
  bool unknown_key = false;  // a newer key set might accept the token
};

std::variant<member, token_fault> read_member_token(std::string_view token, const token_rules& rules);

/// From their `sub`, if they have one. Never 0. It differs from cluster to cluster, so a session's URL does
/// not tell an outsider who holds it.
std::optional<member_id> member_named_in(const util::json& claims, std::string_view cluster_id);

}  // namespace touchline::auth
