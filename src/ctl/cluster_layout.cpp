#include "ctl/cluster_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "cluster/config/host_certificates.h"
#include "cluster/config/keys.h"
#include "cluster/config/removed_nodes.h"
#include "ctl/child_process.h"
#include "http/http_client.h"
#include "util/files.h"

namespace touchline::ctl {

using cluster::node_section;

namespace {

void describe_nodes(const cluster::settings_file& file, const std::filesystem::path& program,
                    const std::filesystem::path& data_root, cluster_file& described) {
  described.sites.clear();
  described.nodes.clear();
  for (const cluster::site_section& site : file.sites) {
    described.sites.push_back({site.name, site.x, site.y});
  }
  const std::filesystem::path root = data_root.empty() ? std::filesystem::path(file.resolve(file.data_dir))
                                                       : std::filesystem::absolute(data_root);
  for (const node_section& node : file.nodes) {
    if (file.is_removed(node)) {
      continue;
    }
    std::vector<std::string> argv{program, "node", "--settings", file.path, "--name", node.name};
    if (!data_root.empty()) {
      argv.insert(argv.end(), {"--data-dir", root});
    }
    described.nodes.push_back({node.name, node.role, node.site, file.url_of(node), node.host, 0,
                               root / node.name, std::move(argv)});
  }
}

void keep_running_processes(const cluster_file& before, std::vector<node_record>& nodes) {
  for (node_record& node : nodes) {
    const auto was = std::ranges::find(before.nodes, node.name, &node_record::name);
    if (was != before.nodes.end() && was->pid != 0) {
      std::tie(node.pid, node.data_dir, node.argv) = std::tie(was->pid, was->data_dir, was->argv);
    }
  }
}

/// One that has a process on this machine stays listed, so that it can be stopped.
std::vector<std::string> drop_removed_edges(const cluster::settings_file& file,
                                            std::vector<node_record>& nodes) {
  const std::vector<std::string> removed = cluster::removed_nodes(file);
  std::vector<std::string> dropped;
  std::erase_if(nodes, [&](const node_record& node) {
    const bool is_gone =
        node.role == process_role::edge && node.pid == 0 && std::ranges::count(removed, node.name) > 0;
    if (is_gone) {
      dropped.push_back(node.name);
    }
    return is_gone;
  });
  return dropped;
}

}  // namespace

cluster_layout::cluster_layout(cluster::settings_file& file, std::uint16_t first_port, bool ports_by_host)
    : file_(file), first_port_(first_port), ports_by_host_(ports_by_host) {
  for (const node_section& node : file.nodes) {
    std::uint32_t& next = next_port(node.host);
    next = std::max({next, node.port + 1U, node.peer_port + 1U, node.agent_port + 1U});
  }
  if (const io::endpoint shared = http::endpoint_of(file.shared_url); cluster::is_loopback(shared.host)) {
    std::uint32_t& next = next_port(shared.host);  // the balancer of `touchline up` follows the last node
    next += std::to_string(next) == shared.port ? 1 : 0;
  }
}

std::uint32_t& cluster_layout::next_port(const std::string& host) {
  return next_ports_.try_emplace(ports_by_host_ ? host : "", first_port_).first->second;
}

void cluster_layout::add_site(const std::string& name, double x, double y) {
  file_.sites.push_back({.name = name, .id = static_cast<site_id>(file_.sites.size()), .x = x, .y = y});
}

void cluster_layout::add_edge(const std::string& site, const std::string& host) {
  const auto site_size = std::ranges::count(file_.nodes, site, &node_section::site);
  add_node({.name = fmt::format("{}-m{}", site, site_size), .site = site, .host = host});
}

void cluster_layout::add_origin(const std::string& host, const std::string& region) {
  const auto index = std::ranges::count(file_.nodes, process_role::origin, &node_section::role);
  add_node(
      {.name = fmt::format("origin{}", index), .role = process_role::origin, .host = host, .region = region});
  if (file_.etcd.endpoints.empty()) {
    add_node({.name = fmt::format("etcd{}", index), .role = process_role::etcd, .host = host});
  }
}

void cluster_layout::add_node(node_section node) {
  std::uint32_t& next = next_port(node.host);
  if (next >= std::numeric_limits<std::uint16_t>::max()) {
    throw std::runtime_error(
        fmt::format("ports from {} upward run out at {}; choose a lower --port", first_port_, node.name));
  }
  node.port = static_cast<std::uint16_t>(next++);
  node.peer_port = static_cast<std::uint16_t>(next++);
  node.id = static_cast<node_id>(std::ranges::count_if(file_.nodes, [&](const node_section& other) {
    return (other.role == process_role::etcd) == (node.role == process_role::etcd);
  }));
  file_.nodes.push_back(std::move(node));
}

void create_cluster(const cluster::settings_file& file) {
  cluster::check_settings_file(file);
  const std::filesystem::path keys_dir = file.resolve(file.keys_dir);
  const std::filesystem::path unfinished = file.path.string() + ".unfinished";
  if (std::filesystem::exists(unfinished)) {  // no cluster has had these keys
    std::filesystem::remove(cluster::secrets_file::path_in(keys_dir));
  } else if (!cluster::has_keys(keys_dir)) {
    std::filesystem::create_directories(file.path.parent_path());
    util::write_file(unfinished, "");
  }
  cluster::generate_keys(keys_dir, cluster::etcd_hosts(file));
  cluster::issue_host_certificates(file);
  util::write_file(unfinished, to_toml(file));
  std::filesystem::rename(unfinished, file.path);
}

cluster_file describe(const cluster::settings_file& file, const std::filesystem::path& program,
                      const std::filesystem::path& data_root) {
  const cluster::client_secrets secrets =
      cluster::secrets_file::read(file.resolve(file.keys_dir)).for_clients();
  cluster_file described{.publisher_token = secrets.publisher_token,
                         .operator_token = secrets.operator_token,
                         .monitor_token = secrets.monitor_token,
                         .member_secret = secrets.member_secret,
                         .settings_file = file.path,
                         .ca_file = cluster::authorities_for_commands(file)};
  describe_nodes(file, program, data_root, described);
  return described;
}

void record_cluster(const cluster::settings_file& file, const std::filesystem::path& path) {
  cluster_file described = describe(file, server_program());
  if (std::filesystem::exists(path)) {
    keep_running_processes(read_cluster_file(path), described.nodes);
  }
  drop_removed_edges(file, described.nodes);
  write_cluster_file(path, described);
}

void forget_nodes(const std::vector<std::string>& names, const std::filesystem::path& path) {
  const util::file_lock lock(cluster_json_at(path).string() + ".lock", std::chrono::minutes(1),
                             "another command is changing cluster.json; run this again");
  cluster_file recorded = read_cluster_file(path);
  std::erase_if(recorded.nodes,
                [&](const node_record& node) { return std::ranges::count(names, node.name) > 0; });
  write_cluster_file(cluster_json_at(path), recorded);
}

void forget_removed_edges(const cluster::settings_file& file) {
  const std::filesystem::path folder = file.path.parent_path();
  if (std::filesystem::exists(cluster_json_at(folder))) {
    cluster_file recorded = read_cluster_file(folder);
    if (const std::vector<std::string> names = drop_removed_edges(file, recorded.nodes); !names.empty()) {
      forget_nodes(names, folder);
    }
  }
}

std::vector<std::string> record_addresses(const cluster::settings_file& file,
                                          const std::filesystem::path& path) {
  const cluster_file before = read_cluster_file(path);
  cluster_file after = before;
  describe_nodes(file, server_program(), {}, after);
  keep_running_processes(before, after.nodes);
  drop_removed_edges(file, after.nodes);
  std::vector<std::string> moved;
  bool has_new = false;
  for (const node_record& node : after.nodes) {
    const auto was = std::ranges::find(before.nodes, node.name, &node_record::name);
    has_new |= was == before.nodes.end();
    if (was != before.nodes.end() && was->url != node.url) {
      moved.push_back(node.name);
    }
  }
  if (!moved.empty() || has_new) {
    write_cluster_file(cluster_json_at(path), after);
  }
  return moved;
}

void record_new_nodes(const cluster::settings_file& file, const std::filesystem::path& path) {
  const cluster_file before = read_cluster_file(path);
  cluster_file after = before;
  describe_nodes(file, server_program(), {}, after);
  for (node_record& node : after.nodes) {
    if (const auto was = std::ranges::find(before.nodes, node.name, &node_record::name);
        was != before.nodes.end()) {
      node = *was;
    }
  }
  drop_removed_edges(file, after.nodes);
  write_cluster_file(cluster_json_at(path), after);
}

}  // namespace touchline::ctl
