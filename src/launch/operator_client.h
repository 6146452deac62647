// How commands ask a cluster: with the operator's token, at one node after another until one can answer.
#pragma once

#include <string>
#include <string_view>

#include "base/json.h"
#include "launch/cluster_file.h"
#include "net/http_client.h"

namespace touchline::launch {

/// Trusts the cluster's authority, if it names one.
net::http_client_options client_options_for(const cluster_file& cluster);

/// Tries the origins and then, for a GET, an edge in each of a few sites. Throws with the server's own words
/// if the request is refused, or with what each node did if none could answer.
base::json ask_cluster(const cluster_file& cluster, std::string_view verb, const std::string& target,
                       std::string_view body = {});

}  // namespace touchline::launch
