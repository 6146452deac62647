// What a node is started with: the cluster's one settings file, and its keys.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/map.pb.h"

namespace touchline::cluster {

struct keys {
  std::string publisher_token;
  std::string operator_token;
  std::string member_secret;
  std::string mesh_key;     // 32 bytes
  std::string session_key;  // 32 bytes: signs session URLs and receipts
};

struct etcd_access {
  std::vector<std::string> endpoints;  // https://host:port, this origin's own member first
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  std::string prefix = "/touchline/";
};

struct node_settings {
  node_id self = 0;
  /// The sites and nodes of the settings file, at epoch 0 and with no shards.
  cluster_map roster;
  std::string listen;       // host:port for HTTP
  std::string peer_listen;  // host:port for other nodes
  std::filesystem::path data_dir;
  keys secrets;
  etcd_access etcd;              // origins only
  std::string certificate_file;  // HTTPS if set
  std::string key_file;
  std::uint32_t capacity = 0;     // viewers; 0 works one out
  std::uint32_t threads = 0;      // cores to use; 0 works it out
  bool emulate_distance = false;  // delay messages between sites by half their round trip
};

/// Throws std::runtime_error, naming the line and the cause.
node_settings load_node_settings(const std::filesystem::path& file, const std::string& node_name);

}  // namespace touchline::cluster
