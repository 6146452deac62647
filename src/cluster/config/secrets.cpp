#include "cluster/config/secrets.h"

#include <algorithm>

#include "util/bytes.h"

namespace touchline::cluster {

bool accepted_tokens::accepts(std::string_view token) const {
  return std::ranges::any_of(digests, [presented = util::sha256(token)](const std::string& digest) {
    return util::same_secret(presented, digest);
  });
}

bool accepted_tokens::is_old_value(std::string_view token) const {
  return switched && digests.size() > 1 && util::same_secret(util::sha256(token), digests.back());
}

void keys::drop_old_value(std::string_view secret) {
  const auto drop_if = [secret](std::string_view name, auto& values) {
    if (name == secret && values.size() > 1) {
      values.resize(1);
    }
  };
  drop_if("publisher_token", publisher_token.digests);
  drop_if("operator_token", operator_token.digests);
  drop_if("monitor_token", monitor_token.digests);
  drop_if("cdn_token", cdn_token.digests);
  drop_if("member_secret", member_secrets);
  drop_if("session_key", session_keys);
  drop_if("mesh_key", link_keys);
}

}  // namespace touchline::cluster
