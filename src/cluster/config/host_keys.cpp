#include "cluster/config/host_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/config/host_certificates.h"
#include "cluster/config/keys.h"
#include "cluster/config/removed_nodes.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

namespace fs = std::filesystem;

struct host_needs {
  std::vector<node_id> nodes;
  bool has_edge = false;
  bool in_use = false;
  std::set<fs::path> files;
};

std::map<std::string, host_needs> needs_by_host(const settings_file& file, const fs::path& keys_dir) {
  const etcd_access etcd = own_etcd_files(keys_dir);
  std::map<std::string, host_needs> hosts;
  for (const node_section& node : file.nodes) {
    hosts.try_emplace(node.host);
  }
  for (const node_section& node : nodes_in_service(file)) {
    host_needs& needs = hosts[node.host];
    needs.in_use = true;
    if (node.role != process_role::etcd) {
      const certificate_paths https = certificate_of(file, node);
      needs.nodes.push_back(node.id);
      needs.files.insert({https.certificate_file, https.key_file, file.resolve(file.sign_in.jwks_ca_file)});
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
    std::set<fs::path> wanted{secrets_file::path_in(folder)};
    const auto give = [&](const fs::path& name, std::string_view bytes) {
      util::write_file(*wanted.insert(folder / name).first, bytes);
    };
    for (const fs::path& each : needs.files) {
      // The settings may also name files elsewhere, which are the operator's to provide.
      if (each.parent_path() == keys_dir && fs::exists(each)) {
        give(each.filename(), util::read_file(each));
      }
    }
    // Once it exists it stays, even empty, since copying a folder deletes nothing at the host.
    if (const std::string lines = removed_lines_of(file, host);
        !lines.empty() || fs::exists(folder / removed_nodes_file)) {
      give(removed_nodes_file, lines);
    }
    secrets.for_host(folder, needs.nodes, needs.has_edge).write();
    for (const fs::path& each : fs::directory_iterator(folder)) {
      if (!wanted.contains(each) && fs::exists(keys_dir / each.filename())) {
        fs::remove(each);  // it was copied for a node that has gone
      }
    }
  }
  return left_out;
}

}  // namespace touchline::cluster
