#include "cluster/config/secrets.h"

#include <algorithm>

#include "util/bytes.h"

namespace touchline::cluster {

bool accepted_tokens::accepts(std::string_view token) const {
  return std::ranges::any_of(digests, [presented = util::sha256(token)](const std::string& digest) {
    return util::same_secret(presented, digest);
  });
}

}  // namespace touchline::cluster
