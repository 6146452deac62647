// Transactions in the JSON of etcd's gateway, where bytes are base64 and 64-bit numbers are strings.
#pragma once

#include <string>
#include <string_view>

#include "origin/etcd/etcd.h"
#include "util/json.h"

namespace touchline::origin {

/// The body for POST /v3/kv/txn. `prefix` goes before every key.
std::string encode_transaction(const transaction& work, const std::string& prefix);

/// Takes `prefix` off again, and the values' checksums. A body that is not such an answer, or has a corrupt
/// value, gives an outcome with an error.
outcome decode_outcome(std::string_view body, const std::string& prefix);

/// Of one of the "members" in the answer to a membership call.
std::string peer_url_of(const util::json& member);

}  // namespace touchline::origin
