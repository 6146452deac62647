#include "ctl/joining_names.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/host_certificates.h"
#include "cluster/config/removed_nodes.h"
#include "http/http_client.h"

namespace touchline::ctl {
namespace {

/// The same for all the spellings of a host that one certificate satisfies.
std::string identity_of(const std::string& host) {
  if (in6_addr address{}; inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return {std::begin(address.s6_addr), std::end(address.s6_addr)};
  }
  return absl::AsciiStrToLower(host.substr(0, host.find_last_not_of('.') + 1));
}

/// Neither a wildcard nor a list.
bool is_one_host(const std::string& host) {
  return cluster::is_ip_address(host) || std::ranges::all_of(host, [](char each) {
           return absl::ascii_isalnum(each) || each == '.' || each == '-' || each == '_';
         });
}

}  // namespace

void require_own_names(const cluster::settings_file& file) {
  const cluster::node_section& edge = file.nodes.back();
  std::vector<std::string> names{edge.host};
  if (cluster::uses_own_authority(file, edge)) {
    names.push_back(file.public_host_of(edge));
  }
  if (!is_one_host(names.back())) {
    throw std::invalid_argument(fmt::format("'{}' is not the name of one host", names.back()));
  }
  const auto require_unlike = [&](const std::string& host, std::string_view holder) {
    if (std::ranges::count(names, identity_of(host), identity_of) > 0) {
      throw std::invalid_argument(
          fmt::format("{} belongs to {}; give this host's own --host and --public-url", host, holder));
    }
  };
  for (const cluster::node_section& node : cluster::nodes_in_service(file)) {
    if (node.name == edge.name) {
      continue;
    }
    require_unlike(node.host, node.name);
    require_unlike(file.public_host_of(node), node.name);
    if (identity_of(file.url_of(node)) == identity_of(file.url_of(edge))) {
      throw std::invalid_argument(
          fmt::format("{} belongs to {}; give this host's own --public-url", file.url_of(edge), node.name));
    }
  }
  std::vector<std::string> services = file.etcd.endpoints;
  services.insert(services.end(), {file.archive.url, file.sign_in.jwks_url});
  std::ranges::transform(file.cdns, std::back_inserter(services), &cluster::cdn_settings::url);
  for (const std::string& url : services) {
    require_unlike(http::endpoint_of(http::split_url(url).origin).host, url);
  }
}

}  // namespace touchline::ctl
