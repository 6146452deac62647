#include "cluster/config/host_certificates.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/certificates.h"
#include "cluster/config/removed_nodes.h"
#include "http/http_client.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

std::filesystem::path in_keys(const settings_file& file, const std::string& name) {
  return std::filesystem::path(file.resolve(file.keys_dir)) / name;
}

certified_key open_authority(const settings_file& file) {
  const auto [certificate_file, key_file] = own_authority(file);
  if (!std::filesystem::exists(certificate_file)) {
    const certified_key made = make_authority();
    util::write_file(key_file, made.key);
    util::write_file(certificate_file, made.certificate);
  } else if (!std::filesystem::exists(key_file)) {
    throw std::runtime_error(fmt::format(
        "{} is missing, so no certificate can be issued; use the folder that 'touchline init' wrote",
        key_file));
  }
  return {util::read_file(certificate_file), util::read_file(key_file)};
}

bool some_node_uses_own_authority(const settings_file& file) {
  return std::ranges::any_of(file.nodes,
                             [&](const node_section& node) { return uses_own_authority(file, node); });
}

/// The host's own, those in the public URLs of its nodes and, if it has an edge, those in the shared URLs.
std::vector<std::string> names_of(const settings_file& file, const std::vector<node_section>& nodes,
                                  const std::string& host) {
  std::vector<std::string> names{host};
  const auto add = [&names](const std::string& name) {
    if (std::ranges::count(names, name) == 0) {
      names.push_back(name);
    }
  };
  for (const node_section& node : nodes) {
    if (node.host != host || !uses_own_authority(file, node)) {
      continue;
    }
    add(file.public_host_of(node));
    for (const site_section& site : file.sites) {
      if (const std::string& url = file.shared_url_of(site);
          node.role == process_role::edge && !url.empty()) {
        add(http::endpoint_of(url).host);
      }
    }
  }
  return names;
}

/// Of all the names that its host has ever had, it has just the wanted ones.
bool fits(const std::string& certificate_file, const std::vector<std::string>& wanted,
          const std::vector<std::string>& ever) {
  return std::filesystem::exists(certificate_file) && std::ranges::all_of(ever, [&](const std::string& name) {
           return names_host(util::read_file(certificate_file), name) ==
                  (std::ranges::count(wanted, name) > 0 || name == "localhost" || name == "127.0.0.1");
         });
}

}  // namespace

bool uses_own_authority(const settings_file& file, const node_section& node) {
  return file.https && node.role != process_role::etcd && node.certificate_file.empty() &&
         file.certificate_file.empty();
}

certificate_paths own_authority(const settings_file& file) {
  return {in_keys(file, "ca.pem"), file.resolve("ca-key.pem")};
}

certificate_paths certificate_of(const settings_file& file, const node_section& node) {
  if (uses_own_authority(file, node)) {
    return {in_keys(file, "https-" + node.host + ".pem"), in_keys(file, "https-" + node.host + ".key")};
  }
  if (node.certificate_file.empty()) {
    return {file.resolve(file.certificate_file), file.resolve(file.key_file)};
  }
  return {file.resolve(node.certificate_file), file.resolve(node.key_file)};
}

std::string trusted_authority(const settings_file& file) {
  return some_node_uses_own_authority(file) && file.ca_file.empty() ? own_authority(file).certificate_file
                                                                    : file.resolve(file.ca_file);
}

std::string authorities_for_commands(const settings_file& file) {
  return some_node_uses_own_authority(file) && !file.ca_file.empty() ? in_keys(file, "trusted.pem").string()
                                                                     : trusted_authority(file);
}

void write_authorities_for_commands(const settings_file& file) {
  if (const std::string other = trusted_authority(file); authorities_for_commands(file) != other) {
    // `ca_file` may be a path that only the hosts have.
    util::write_file(authorities_for_commands(file),
                     util::read_file(own_authority(file).certificate_file) +
                         (std::filesystem::exists(other) ? util::read_file(other) : ""));
  }
}

void issue_host_certificates(const settings_file& file, existing certificates) {
  const std::vector<node_section> in_service = nodes_in_service(file);
  for (const node_section& node : file.nodes) {
    if (!uses_own_authority(file, node)) {
      continue;
    }
    const certificate_paths paths = certificate_of(file, node);
    const std::vector<std::string> names = names_of(file, in_service, node.host);
    if (certificates == existing::replace ||
        !fits(paths.certificate_file, names, names_of(file, file.nodes, node.host))) {
      const certified_key issued = issue_certificate(open_authority(file), names);
      util::write_file(paths.key_file, issued.key);
      util::write_file(paths.certificate_file, issued.certificate);
    }
  }
  write_authorities_for_commands(file);
}

}  // namespace touchline::cluster
