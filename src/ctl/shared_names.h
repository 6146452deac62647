// What an operator puts behind a shared URL: DNS records, or the servers of a load balancer.
#pragma once

#include "ctl/edge_upstreams.h"

namespace touchline::ctl {

/// Lines of a zone file: each shared name leads to the edges of the sites that use it, but those that are
/// `left_out`. Throws if no records could make a name work.
std::string dns_records(const cluster::settings_file& file, const std::set<std::string>& left_out,
                        const resolver& addresses_of);

/// The `server` lines of packaging/haproxy.cfg. If any sites are `preferred`, the others' edges are backups.
std::string haproxy_servers(const cluster::settings_file& file, const std::set<std::string>& left_out,
                            const std::vector<std::string>& preferred);

}  // namespace touchline::ctl
