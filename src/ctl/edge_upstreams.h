// The edges as a proxy or a name server is told of them.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cluster/config/settings_file.h"

namespace touchline::ctl {

/// The IP addresses of a name.
using resolver = std::function<std::vector<std::string>(const std::string& host)>;
std::vector<std::string> system_addresses_of(const std::string& host);

/// Those that are neither removed nor `left_out`.
std::vector<const cluster::node_section*> edges_of(const cluster::settings_file& file,
                                                   const std::set<std::string>& left_out);

/// How a proxy checks an edge's certificate.
struct edge_trust {
  std::string name;     // empty if the edge serves plain HTTP
  std::string ca_file;  // empty for the system's authorities
};

/// Throws if the certificate has no name that a proxy could check.
edge_trust trust_in(const cluster::settings_file& file, const cluster::node_section& edge);

}  // namespace touchline::ctl
