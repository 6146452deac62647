#include "cluster/config/host_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>

#include "cluster/config/host_certificates.h"
#include "cluster/config/keys.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* removed_nodes_file = "removed-nodes";

using names_and_hosts = std::set<std::pair<std::string, std::string>>;

names_and_hosts read_removed_nodes(const settings_file& file) {
  std::ifstream listed(file.resolve(removed_nodes_file));
  names_and_hosts removed;
  for (std::string name, host; listed >> name >> host;) {
    removed.emplace(name, host);
  }
  return removed;
}

struct host_needs {
  std::vector<node_id> nodes;
  bool has_edge = false;
  bool in_use = false;
  std::set<fs::path> files;
};

std::map<std::string, host_needs> needs_by_host(const settings_file& file, const fs::path& keys_dir) {
  const etcd_access etcd = own_etcd_files(keys_dir);
  const names_and_hosts removed = read_removed_nodes(file);
  std::map<std::string, host_needs> hosts;
  for (const node_section& node : file.nodes) {
    host_needs& needs = hosts[node.host];
    needs.in_use |= !removed.contains({node.name, node.host}) && !file.is_removed(node);
    if (node.role != process_role::etcd) {
      const certificate_paths https = certificate_of(file, node);
      needs.nodes.push_back(node.id);
      needs.files.insert({https.certificate_file, https.key_file});
    }
    if (node.role == process_role::origin) {
      needs.files.insert({file.resolve(file.archive.credentials_file), file.resolve(file.archive.ca_file)});
      const auto& [headers, authority, certificate, key] = file.key_service;
      needs.files.insert(
          {file.resolve(headers), file.resolve(authority), file.resolve(certificate), file.resolve(key)});
    }
    if (node.role == process_role::edge) {
      needs.has_edge = true;
    } else {
      needs.files.insert({etcd.ca_file, etcd.certificate_file, etcd.key_file, file.resolve(file.etcd.ca_file),
                          file.resolve(file.etcd.certificate_file), file.resolve(file.etcd.key_file)});
    }
  }
  return hosts;
}

}  // namespace

fs::path host_keys_folder(const settings_file& file) {
  return file.resolve("hosts");
}

void add_removed_nodes(const settings_file& file, const std::vector<std::string>& names) {
  if (names.empty() || !fs::exists(host_keys_folder(file))) {
    return;
  }
  names_and_hosts removed = read_removed_nodes(file);
  for (const node_section& node : file.nodes) {
    if (std::ranges::count(names, node.name) > 0) {
      removed.emplace(node.name, node.host);
    }
  }
  std::string lines;
  for (const auto& [name, host] : removed) {
    lines += fmt::format("{} {}\n", name, host);
  }
  util::write_file(file.resolve(removed_nodes_file), lines);
}

std::vector<std::string> removed_nodes(const settings_file& file) {
  const names_and_hosts removed = read_removed_nodes(file);
  std::vector<std::string> names;
  for (const node_section& node : file.nodes) {
    if (removed.contains({node.name, node.host})) {
      names.push_back(node.name);
    }
  }
  return names;
}

std::vector<std::string> write_host_keys(const settings_file& file, std::string_view only_host) {
  const fs::path keys_dir = file.resolve(file.keys_dir);
  const secrets_file secrets = read_operators_secrets(keys_dir);
  std::vector<std::string> left_out;
  for (const auto& [host, needs] : needs_by_host(file, keys_dir)) {
    if (!needs.in_use || (!only_host.empty() && host != only_host)) {
      left_out.push_back(host);
      continue;
    }
    const fs::path folder = host_keys_folder(file) / host / "keys";
    make_keys_folder(folder);
    for (const fs::path& each : needs.files) {
      // The settings may also name files elsewhere, which are the operator's to provide.
      if (each.parent_path() == keys_dir && fs::exists(each)) {
        util::write_file(folder / each.filename(), util::read_file(each));
      }
    }
    secrets.for_host(folder, needs.nodes, needs.has_edge).write();
  }
  return left_out;
}

}  // namespace touchline::cluster
