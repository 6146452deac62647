#include "ctl/shared_names.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "http/http_client.h"

namespace touchline::ctl {
namespace {

using cluster::node_section;

/// Players reconnect to the next address by themselves, so this only bounds how long a drain takes.
constexpr int time_to_live_s = 20;

std::string records_of(const cluster::settings_file& file, const std::string& url,
                       const std::vector<const node_section*>& edges, const resolver& addresses_of) {
  const io::endpoint name = http::endpoint_of(url);
  if (cluster::is_ip_address(name.host)) {
    throw std::runtime_error(fmt::format("shared_url '{}' is an address, and only a name has records", url));
  }
  std::string text;
  std::set<std::string> sites;
  for (const node_section* edge : edges) {
    const io::endpoint own = http::endpoint_of(file.url_of(*edge));
    if (own.port != name.port) {
      continue;
    }
    const std::vector<std::string> addresses = addresses_of(own.host);
    if (addresses.empty()) {
      throw std::runtime_error(
          fmt::format("'{}', the host of {}, has no address here", own.host, edge->name));
    }
    for (const std::string& address : addresses) {
      text += fmt::format("{}. {} IN {} {} ; {}\n", name.host, time_to_live_s,
                          address.find(':') == std::string::npos ? "A" : "AAAA", address, edge->name);
    }
    sites.insert(edge->site);
  }
  if (sites.empty()) {
    throw std::runtime_error(fmt::format(
        "no edge in service has port {}, as shared_url '{}' needs; change it, or use a load balancer",
        name.port, url));
  }
  for (const node_section* edge : edges) {
    if (http::endpoint_of(file.url_of(*edge)).port != name.port) {
      text += fmt::format("; {} is left out, as its port is not {}.\n", edge->name, name.port);
    }
  }
  return text + (sites.size() == 1 ? fmt::format("; {} will not outlive site {}, which has all its edges.\n",
                                                 name.host, *sites.begin())
                                   : "");
}

}  // namespace

std::string dns_records(const cluster::settings_file& file, const std::set<std::string>& left_out,
                        const resolver& addresses_of) {
  std::map<std::string, std::vector<const node_section*>> by_url;
  for (const node_section* edge : edges_of(file, left_out)) {
    by_url[file.shared_url_of(*std::ranges::find(file.sites, edge->site, &cluster::site_section::name))]
        .push_back(edge);
  }
  by_url.erase("");
  if (by_url.empty()) {
    throw std::runtime_error(
        fmt::format("no edge in service has a shared_url; set one at the top of {}", file.path.string()));
  }
  std::string text;
  for (const auto& [url, edges] : by_url) {
    text += records_of(file, url, edges, addresses_of);
  }
  return text;
}

std::string haproxy_servers(const cluster::settings_file& file, const std::set<std::string>& left_out,
                            const std::vector<std::string>& preferred) {
  for (const std::string& site : preferred) {
    if (std::ranges::count(file.sites, site, &cluster::site_section::name) == 0) {
      throw std::runtime_error(fmt::format("the cluster has no site called '{}'", site));
    }
  }
  // The edges would believe a viewer's own, since it comes from a trusted proxy.
  std::string text = file.geo.country_header.empty()
                         ? ""
                         : fmt::format("  http-request del-header {}\n", file.geo.country_header);
  if (!file.geo.database.empty() && file.geo.trusted_proxies.empty()) {
    throw std::runtime_error(
        "the edges would take HAProxy's country for every viewer's; list its address as trusted_proxies "
        "under [geo]");
  }
  for (const node_section* edge : edges_of(file, left_out)) {
    // HAProxy's names are ASCII.
    const bool is_ascii = std::ranges::all_of(edge->name, absl::ascii_isascii);
    text += fmt::format("  server {} {}", is_ascii ? edge->name : fmt::format("edge-{}", edge->id),
                        cluster::host_and_port(edge->host, edge->port));
    if (edge->agent_port != 0) {
      text += fmt::format(" agent-check agent-port {}", edge->agent_port);
    }
    if (const auto [name, ca_file] = trust_in(file, *edge); !name.empty()) {
      text += fmt::format(" ssl ca-file '{}' verifyhost {}", ca_file.empty() ? "@system-ca" : ca_file, name);
    }
    text += preferred.empty() || std::ranges::count(preferred, edge->site) > 0 ? "\n" : " backup\n";
  }
  return text;
}

}  // namespace touchline::ctl
