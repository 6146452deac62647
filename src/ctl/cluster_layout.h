// Turns "these machines on those hosts" into a settings file, with names, ids, ports and keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "cluster/config/settings_file.h"
#include "ctl/cluster_file.h"

namespace touchline::ctl {

/// Appends to a settings file. Each node takes the next two ports that are free on its host.
class cluster_layout {
 public:
  /// With `ports_by_host` off, no port is used twice even on different hosts.
  cluster_layout(cluster::settings_file& file, std::uint16_t first_port, bool ports_by_host);

  void add_site(const std::string& name, double x, double y);
  /// Named SITE-mN.
  void add_edge(const std::string& site, const std::string& host);
  /// originN, and etcdN beside it unless the file names an existing etcd.
  void add_origin(const std::string& host, const std::string& region = {});

 private:
  void add_node(cluster::node_section node);
  std::uint32_t& next_port(const std::string& host);

  cluster::settings_file& file_;
  std::uint16_t first_port_;
  bool ports_by_host_;
  std::map<std::string, std::uint32_t> next_ports_;
};

/// Checks the settings, makes the keys and writes the file to `file.path`. Throws.
void create_cluster(const cluster::settings_file& file);

/// What cluster.json says of these settings, without pids. `data_root` replaces the file's data folder.
cluster_file describe(const cluster::settings_file& file, const std::filesystem::path& program,
                      const std::filesystem::path& data_root = {});

/// Writes that to `path`. Nodes that run on this host keep the pids that the file has.
void record_cluster(const cluster::settings_file& file, const std::filesystem::path& path);

/// The same for only the sites and nodes, which needs no keys. Names the nodes whose URL has changed.
std::vector<std::string> record_addresses(const cluster::settings_file& file,
                                          const std::filesystem::path& path);

/// Takes those nodes out of the cluster.json at `path`.
void forget_nodes(const std::vector<std::string>& names, const std::filesystem::path& path);
/// Takes the edges of `removed-nodes` out of the cluster.json beside the settings, so that no tool dials
/// them.
void forget_removed_edges(const cluster::settings_file& file);
/// The same, but the nodes that it has keep their addresses.
void record_new_nodes(const cluster::settings_file& file, const std::filesystem::path& path);

}  // namespace touchline::ctl
