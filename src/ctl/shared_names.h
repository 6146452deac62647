// What an operator puts behind a shared URL: DNS records, or the servers of a load balancer.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cluster/config/settings_file.h"

namespace touchline::ctl {

/// The IP addresses of a name.
using resolver = std::function<std::vector<std::string>(const std::string& host)>;

/// Lines of a zone file: each shared name leads to the edges of the sites that use it, but those that are
/// `left_out`. Throws if no records could make a name work.
std::string dns_records(const cluster::settings_file& file, const std::set<std::string>& left_out,
                        const resolver& addresses_of);

/// The `server` lines of packaging/haproxy.cfg. If any sites are `preferred`, the others' edges are backups.
std::string haproxy_servers(const cluster::settings_file& file, const std::set<std::string>& left_out,
                            const std::vector<std::string>& preferred);

}  // namespace touchline::ctl
