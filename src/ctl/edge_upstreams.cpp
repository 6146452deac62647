#include "ctl/edge_upstreams.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/certificates.h"
#include "cluster/config/host_certificates.h"
#include "cluster/config/removed_nodes.h"
#include "http/http_client.h"
#include "util/files.h"

namespace touchline::ctl {
namespace {

/// nginx and HAProxy check a certificate's names, and never its IP addresses.
std::string name_for(const cluster::settings_file& file, const cluster::node_section& edge) {
  if (!cluster::is_ip_address(file.public_host_of(edge))) {
    return file.public_host_of(edge);
  }
  const std::string certificate = cluster::certificate_of(file, edge).certificate_file;
  const std::string name =
      std::filesystem::exists(certificate) ? cluster::a_name_in(util::read_file(certificate)) : "";
  if (name.empty()) {
    throw std::runtime_error(
        fmt::format("a proxy cannot check the certificate of {} by its IP address; give it a public_url with "
                    "a name, or put a certificate that has one at {} on this machine too",
                    edge.name, certificate));
  }
  return name.starts_with('*') ? "edge" + name.substr(1) : name;
}

}  // namespace

std::vector<std::string> system_addresses_of(const std::string& host) {
  std::vector<std::string> addresses;
  for (const io::socket_address& each : io::look_up({host, "0"})) {
    addresses.push_back(each.host());
  }
  return addresses;
}

std::vector<const cluster::node_section*> edges_of(const cluster::settings_file& file,
                                                   const std::set<std::string>& left_out) {
  const std::vector<std::string> removed = cluster::removed_nodes(file);
  std::vector<const cluster::node_section*> edges;
  for (const cluster::node_section& node : file.nodes) {
    if (node.role == cluster::process_role::edge && !left_out.contains(node.name) &&
        std::ranges::count(removed, node.name) == 0) {
      edges.push_back(&node);
    }
  }
  return edges;
}

edge_trust trust_in(const cluster::settings_file& file, const cluster::node_section& edge) {
  if (cluster::uses_own_authority(file, edge)) {
    return {"localhost", cluster::own_authority(file).certificate_file};  // all its certificates name that
  }
  return cluster::certificate_of(file, edge).certificate_file.empty()
             ? edge_trust{}
             : edge_trust{name_for(file, edge), file.resolve(file.ca_file)};
}

}  // namespace touchline::ctl
