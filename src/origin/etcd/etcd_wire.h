// Transactions as calls of etcd's gRPC interface. Its JSON gateway would cost etcd more than the work itself
// (journal/many-matches.md).
#pragma once

#include <string>
#include <string_view>

#include "http/http_client.h"
#include "origin/etcd/etcd.h"
#include "util/json.h"

namespace touchline::origin {

constexpr std::string_view grpc_content_type = "application/grpc";

/// `prefix` goes before every key.
std::string encode_transaction(const transaction& work, const std::string& prefix);
http::client_request transaction_request(std::string_view encoded, millis timeout_ms);

/// Takes `prefix` off again, and the values' checksums. A body that is not such an answer, or has a corrupt
/// value, gives an outcome with an error. A call that etcd refuses has status 200, and no body.
outcome decode_outcome(std::string_view body, const std::string& prefix = "");
/// Which founding of etcd gave that answer. 0 if it is not etcd's.
std::uint64_t etcd_cluster_id_of(std::string_view body);

/// A learner answers this, and no transaction.
http::client_request status_request();
bool follows_a_leader(std::string_view status);

/// A member, as etcd lists it.
struct listed_member {
  std::string id;
  std::string name;  // empty until it has started
  std::string peer_url;
  bool learner = false;
};

/// From the "members" in the answer to a membership call, or from a peer's /members.
std::vector<listed_member> read_members(const util::json& members);

}  // namespace touchline::origin
