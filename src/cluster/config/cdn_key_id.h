#pragma once

#include <string>

#include "util/bytes.h"

namespace touchline::cluster {

/// Tells nginx which of a rotation's two secrets has signed a URL, since it can check only one for a request.
inline std::string cdn_key_id(std::string_view secret) {
  return util::to_hex(util::hmac_sha256(secret, "key id").substr(0, 4));
}

}  // namespace touchline::cluster
