// How commands ask a cluster: with the operator's token, at one node after another until one can answer.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "ctl/cluster_file.h"
#include "http/http_client.h"
#include "util/json.h"

namespace touchline::ctl {

/// Trusts the cluster's authority, if it names one, and the system's: some nodes may have public
/// certificates.
http::http_client_options client_options_for(const cluster_file& cluster);

/// The operator's token, which may have been rotated since the file was read.
std::string present_token(const cluster_file& cluster);

/// For requests that only an origin can answer.
cluster_file origins_of(cluster_file file);

/// A node's answer of 4xx.
struct refusal : std::runtime_error {
  refusal(std::string from, int code, const std::string& words)
      : std::runtime_error(words), node(std::move(from)), status(code) {}
  std::string node;
  int status;
};

/// Every node was silent, or answered 5xx.
struct no_answer : std::runtime_error {
  using runtime_error::runtime_error;
};

struct call_options {
  bool as_publisher = false;
  millis timeout_ms = 6000;  // at each node
};

/// Tries the origins and then, for a GET, an edge in each of a few sites. Throws with the server's own words
/// if the request is refused, or with what each node did if none could answer. A GET that a node puts off
/// with Retry-After is made again, for up to 30 s.
util::json request_cluster(const cluster_file& cluster, std::string_view verb, const std::string& target,
                           std::string_view body = {}, const call_options& how = {});
/// The same for a GET that nodes answer at once: it asks the next node too whenever the last is slow.
util::json read_promptly(const cluster_file& cluster, const std::string& target);

/// For a GET whose answers each name the `next` cursor. The target has a query already.
void for_each_page(const cluster_file& cluster, const std::string& target,
                   const std::function<void(const util::json&)>& visit);

/// What a write to the match must say that it follows. 0 if there is no such match.
std::uint64_t match_version(const cluster_file& origins, const std::string& match);

}  // namespace touchline::ctl
