// cluster.json: how commands, tests and operators find a cluster's nodes and tokens.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/config/settings.h"
#include "util/types.h"

namespace touchline::ctl {

using cluster::process_role;

struct node_record {
  std::string name;  // as `up` names them: s0-m0, origin0, etcd0
  process_role role = process_role::edge;
  std::string site;  // edges only
  std::string url;
  std::string host;  // an origin and its etcd member share one
  pid_t pid = 0;     // 0 for a node on another host
  std::string data_dir;
  std::vector<std::string> argv;
};

/// The distance between two sites is their round trip in ms.
struct site_record {
  std::string name;
  double x = 0;
  double y = 0;
};

struct cluster_file {
  std::string publisher_token;
  std::string operator_token;
  std::string monitor_token;  // can only read
  std::string member_secret;
  std::string settings_file;
  std::string ca_file;             // to trust for HTTPS; empty for the system's authorities
  std::vector<site_record> sites;  // in order of id
  std::vector<node_record> nodes;
  std::filesystem::path read_from;

  /// Throws if there is no such node.
  [[nodiscard]] const node_record& node(std::string_view name) const;
  [[nodiscard]] std::vector<std::string> names(process_role role) const;
  [[nodiscard]] std::vector<std::string> urls(process_role role) const;
  [[nodiscard]] std::vector<std::string> machines_of(std::string_view site) const;
  /// An origin, and its etcd member if the cluster runs its own.
  [[nodiscard]] std::vector<std::string> origin_machine(std::size_t index) const;
};

/// `path` is the file, or the folder that holds it.
std::filesystem::path cluster_json_at(const std::filesystem::path& path);
/// Takes either. The folder may have been moved or copied. Throws, naming the cause and the mend.
cluster_file read_cluster_file(const std::filesystem::path& path);
/// Atomically, and readable by its owner only.
void write_cluster_file(const std::filesystem::path& path, const cluster_file& contents);

/// The JWT that the service's own sign-in would give a member.
std::string mint_member_token(const std::string& member_secret, const std::string& subject,
                              millis lifetime_ms = millis{6} * 3600 * 1000);

}  // namespace touchline::ctl
