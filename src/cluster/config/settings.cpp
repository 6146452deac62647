#include "cluster/config/settings.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "cluster/config/host_certificates.h"
#include "cluster/config/keys.h"
#include "cluster/config/removed_nodes.h"
#include "cluster/config/settings_file.h"
#include "io/socket.h"
#include "util/cores.h"

namespace touchline::cluster {
namespace {

constexpr std::array<std::string_view, 3> role_names{"edge", "origin", "etcd"};

template <class Value>
Value or_else(const Value& own, const Value& inherited) {
  return own == Value{} ? inherited : own;
}

etcd_member_address address_of(const settings_file& file, const node_section& member) {
  return {member.name, file.url_of(member), "https://" + host_and_port(member.host, member.peer_port)};
}

std::vector<etcd_member_address> members_of(const settings_file& file) {
  std::vector<etcd_member_address> members;
  for (const node_section& node : file.nodes) {
    if (node.role == process_role::etcd && !file.is_removed(node)) {
      members.push_back(address_of(file, node));
    }
  }
  return members;
}

etcd_access access_for(const settings_file& file, const node_section& self) {
  if (!file.etcd.endpoints.empty()) {
    return {file.etcd.endpoints, file.resolve(file.etcd.ca_file), file.resolve(file.etcd.certificate_file),
            file.resolve(file.etcd.key_file), file.etcd.prefix};
  }
  etcd_access access = own_etcd_files(file.resolve(file.keys_dir));
  access.prefix = file.etcd.prefix;
  for (const etcd_member_address& member : members_of(file)) {
    access.endpoints.push_back(member.client_url);
  }
  const auto earlier = std::count_if(file.nodes.data(), &self, [&](const auto& node) {
    return node.role == self.role && !file.is_removed(node);
  });
  std::ranges::rotate(access.endpoints, access.endpoints.begin() + earlier % std::ssize(access.endpoints));
  return access;
}

std::size_t edges_beside(const settings_file& file, const node_section& self,
                         std::span<const node_section> among) {
  const std::vector<std::string> gone = removed_from_host(file);
  const bool local = is_loopback(self.host);
  return std::ranges::count_if(among, [&](const node_section& node) {
    return node.role == process_role::edge && (node.host == self.host || (local && is_loopback(node.host))) &&
           std::ranges::count(gone, node.name) == 0;
  });
}

double share_of_cores(const settings_file& file, const node_section& self) {
  return usable_cores() / std::max(1.0, static_cast<double>(edges_beside(file, self, file.nodes)));
}

/// A host's edges take its cores in turn, and go round again if they are more.
std::vector<int> cores_of(const settings_file& file, const node_section& edge) {
  const std::vector<int> allowed = util::allowed_cores();
  const std::size_t edges = std::max<std::size_t>(edges_beside(file, edge, file.nodes), 1);
  const std::size_t each = std::max<std::size_t>(allowed.size() / edges, 1);
  const std::size_t first = edges_beside(file, edge, {file.nodes.data(), &edge}) * each % allowed.size();
  const auto own = std::span(allowed).subspan(first, each);
  return {own.begin(), own.end()};
}

/// 0.0.0.0 stands for every interface, which for a host with an IPv6 address takes an IPv6 socket.
std::string listen_address(const settings_file& file, const node_section& node) {
  std::string named = or_else(or_else(node.listen, file.listen), node.host);
  return named == "0.0.0.0" && node.host.find(':') != std::string::npos ? "::" : named;
}

node_settings settings_for(const settings_file& file, const std::string& node_name) {
  const auto found = std::ranges::find(file.nodes, node_name, &node_section::name);
  if (found == file.nodes.end()) {
    throw std::runtime_error(fmt::format("{} has no node called '{}'; its first is '{}'", file.path.string(),
                                         node_name, file.nodes.front().name));
  }
  const node_section& node = *found;
  if (file.is_removed(node)) {
    throw std::runtime_error(
        fmt::format("{} has been removed for good, as {} says", node_name, file.path.string()));
  }
  const std::string listen = listen_address(file, node);
  const std::uint32_t threads = or_else(node.threads, file.threads);
  const double cores = share_of_cores(file, node);
  const secrets_file secrets = secrets_file::read(file.resolve(file.keys_dir));

  node_settings settings;
  settings.name = node.name;
  settings.role = node.role;
  settings.self = node.id;
  settings.roster = roster_of(file);
  settings.listen = host_and_port(listen, node.port);
  settings.peer_listen = host_and_port(listen, node.peer_port);
  settings.cdns = file.cdns;
  for (cdn_settings& cdn : settings.cdns) {
    cdn.key_file = file.resolve(cdn.key_file);
  }
  settings.agent_listen = node.agent_port == 0 ? "" : host_and_port(listen, node.agent_port);
  for (const site_section& site : file.sites) {
    settings.shared_urls.push_back(file.shared_url_of(site));
  }
  settings.data_dir = std::filesystem::path(file.resolve(file.data_dir)) / node.name;
  settings.keys_dir = file.resolve(file.keys_dir);
  settings.secrets =
      secrets.for_node(node.role == process_role::etcd ? std::nullopt : std::optional(node.id));
  settings.owner.cluster_id = secrets.cluster_id();
  settings.sign_in = file.sign_in;
  settings.sign_in.jwks_ca_file = file.resolve(file.sign_in.jwks_ca_file);
  settings.archive = file.archive;
  settings.archive.credentials_file = file.resolve(file.archive.credentials_file);
  settings.archive.ca_file = file.resolve(file.archive.ca_file);
  settings.key_service = {file.resolve(file.key_service.headers_file), file.resolve(file.key_service.ca_file),
                          file.resolve(file.key_service.certificate_file),
                          file.resolve(file.key_service.key_file)};
  settings.geo = file.geo;
  settings.geo.database = file.resolve(file.geo.database);
  settings.etcd = access_for(file, node);
  settings.etcd_members = members_of(file);
  const certificate_paths certificate = certificate_of(file, node);
  settings.certificate_file = certificate.certificate_file;
  settings.key_file = certificate.key_file;
  settings.public_host = file.public_host_of(node);
  settings.ca_file = trusted_authority(file);
  settings.capacity = or_else(node.capacity, file.capacity);
  settings.threads = or_else(threads, std::max(1U, static_cast<std::uint32_t>(cores)));
  settings.cores = threads == 0 ? cores : std::min<double>(cores, threads);
  if (file.pin_edges && node.role == process_role::edge) {
    settings.pinned_to = cores_of(file, node);
    settings.cores = std::min(settings.cores, static_cast<double>(settings.pinned_to.size()));
  }
  settings.link_mbit_s = or_else(node.link_mbit_s, file.link_mbit_s);
  if (const auto site = std::ranges::find(file.sites, node.site, &site_section::name);
      site != file.sites.end()) {
    settings.site_link_mbit_s = site->link_mbit_s;
  }
  settings.edges_on_host = std::max<std::uint32_t>(edges_beside(file, node, file.nodes), 1);
  settings.burst_mbit_s = or_else(node.burst_mbit_s, file.burst_mbit_s);
  settings.access_log_one_in = file.access_log_one_in;
  settings.emulate_distance = file.emulate_distance;
  return settings;
}

}  // namespace

cluster_map roster_of(const settings_file& file) {
  cluster_map roster;
  roster.set_origin_rtt_ms(file.origin_rtt_ms);
  absl::flat_hash_map<std::string_view, site_id> site_ids;
  for (const site_section& site : file.sites) {
    site_ids[site.name] = site.id;
    site_entry& entry = *roster.add_sites();
    entry.set_name(site.name);
    entry.set_x(site.x);
    entry.set_y(site.y);
  }
  for (const node_section& node : file.nodes) {
    if (node.role == process_role::etcd) {
      continue;
    }
    node_entry& entry = *roster.add_nodes();
    entry.set_name(node.name);
    entry.set_role(node.role == process_role::edge ? node_role::edge : node_role::origin);
    entry.set_site(site_ids[node.site]);
    entry.set_region(node.region);
    entry.set_state(node.removed ? removed : active);
    if (const node_section* member = file.partner_of(node)) {
      const etcd_member_address address = address_of(file, *member);
      entry.mutable_etcd_member()->set_name(address.name);
      entry.mutable_etcd_member()->set_client_url(address.client_url);
      entry.mutable_etcd_member()->set_peer_url(address.peer_url);
    }
    entry.set_peer_address(host_and_port(node.host, node.peer_port));
    entry.set_public_url(file.url_of(node));
  }
  return roster;
}

std::string_view to_text(process_role role) {
  return role_names.at(static_cast<std::size_t>(role));
}

std::optional<process_role> parse_role(std::string_view text) {
  const auto* found = std::ranges::find(role_names, text);
  if (found == role_names.end()) {
    return std::nullopt;
  }
  return static_cast<process_role>(found - role_names.begin());
}

std::string host_and_port(std::string_view host, std::uint16_t port) {
  return host.find(':') == std::string_view::npos ? fmt::format("{}:{}", host, port)
                                                  : fmt::format("[{}]:{}", host, port);
}

std::uint32_t usable_cores() {
  const auto allowed = static_cast<double>(util::allowed_cores().size());
  return static_cast<std::uint32_t>(std::ceil(std::min(allowed, util::core_quota().value_or(allowed))));
}

std::string settings_file::resolve(const std::string& maybe_relative) const {
  return maybe_relative.empty() ? "" : (path.parent_path() / maybe_relative).string();
}

const node_section* settings_file::partner_of(const node_section& node) const {
  if (node.role == process_role::edge) {
    return nullptr;
  }
  std::vector<const node_section*> alike;
  std::vector<const node_section*> partners;
  for (const node_section& each : nodes) {
    if (each.role != process_role::edge) {
      (each.role == node.role ? alike : partners).push_back(&each);
    }
  }
  return alike.size() == partners.size() ? partners.at(std::ranges::find(alike, &node) - alike.begin())
                                         : nullptr;
}

bool settings_file::is_removed(const node_section& node) const {
  const node_section* partner = partner_of(node);
  return node.removed || (partner != nullptr && partner->removed);
}

std::string settings_file::url_of(const node_section& node) const {
  if (!node.public_url.empty() && node.role != process_role::etcd) {
    return node.public_url;
  }
  const bool secure =
      node.role == process_role::etcd || !certificate_of(*this, node).certificate_file.empty();
  return (secure ? "https://" : "http://") + host_and_port(node.host, node.port);
}

std::string settings_file::public_host_of(const node_section& node) const {
  const std::string url = url_of(node);
  return io::split_endpoint(url.substr(url.find("//") + 2)).host;
}

node_settings load_node_settings(const std::filesystem::path& file, const std::string& node_name,
                                 const std::filesystem::path& data_root) {
  node_settings settings = settings_for(read_settings_file(file), node_name);
  if (!data_root.empty()) {
    settings.data_dir = std::filesystem::absolute(data_root) / node_name;
  }
  if (std::filesystem::create_directories(settings.data_dir)) {
    std::filesystem::permissions(settings.data_dir, std::filesystem::perms::owner_all);
  }
  return settings;
}

}  // namespace touchline::cluster
