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

namespace touchline::auth {

/// The names that a token allows. Nothing means all of them.
using allow_list = std::optional<std::vector<std::string>>;

bool allows(const allow_list& list, std::string_view name);

struct member {
  member_id id = 0;
  allow_list matches;
  allow_list sponsors;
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

/// Never 0. It differs from cluster to cluster, so a session's URL does not tell an outsider who holds it.
member_id member_id_of(std::string_view cluster_id, std::string_view subject);

}  // namespace touchline::auth
