// What a node is started with: the cluster's one settings file, and its keys.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/config/secrets.h"
#include "cluster/data_owner.h"
#include "cluster/map.pb.h"
#include "util/types.h"

namespace touchline::cluster {

constexpr std::uint32_t highest_session_limit = 100;

/// Which members' tokens are accepted, and what one member may do.
struct sign_in_settings {
  std::string jwks_url;
  std::string jwks_ca_file;
  std::string issuer;
  std::string audience = "touchline";
  std::string matches_claim;
  std::string sponsors_claim;
  bool accept_member_secret = false;
  std::uint32_t max_sessions = 5;
};

/// How an edge finds a viewer's address, and its country.
struct geo_settings {
  std::string database;
  std::vector<std::string> proxy_protocol_from;
  std::vector<std::string> trusted_proxies;
  std::string country_header;
};

constexpr std::size_t max_cdns = 8;

/// A cache in front of the shared route.
struct cdn_settings {
  std::string url;
  std::string carries = "overflow";  // the same for all of a cluster's
  std::string signing = "md5";
  std::string key_file;  // if empty, it has the cluster's cdn_secret
  std::string key_id;
  std::uint32_t weight = 1;
};

/// How origins prove themselves to the key service that a match names, and it to them.
struct key_service_settings {
  std::string headers_file;
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

struct archive_settings {
  std::string url;  // of an S3 bucket. If it is empty, the archive is on the origins' disks.
  std::string region = "us-east-1";
  std::string credentials_file;
  std::string ca_file;
  std::uint32_t mbit_s = 1000;
};

struct etcd_access {
  std::vector<std::string> endpoints;  // https://host:port, this origin's own member first
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  std::string prefix = "/touchline/";
};

struct etcd_member_address {
  std::string name;
  std::string client_url;  // https://host:port
  std::string peer_url;
};

enum class process_role : std::uint8_t { edge, origin, etcd };

/// "edge", "origin" or "etcd".
std::string_view to_text(process_role role);
std::optional<process_role> parse_role(std::string_view text);

struct node_settings {
  std::string name;
  process_role role = process_role::edge;
  /// A place in `roster`, or for an etcd member in `etcd_members`.
  node_id self = 0;
  /// The sites and nodes of the settings file, at epoch 0 and with no shards.
  cluster_map roster;
  std::string listen;       // host:port for HTTP, or for an etcd member's clients
  std::string peer_listen;  // host:port for other nodes
  /// host:port for a load balancer's agent checks, or empty.
  std::string agent_listen;
  /// One for each site of the roster, which is empty if that site has none.
  std::vector<std::string> shared_urls;
  std::vector<cdn_settings> cdns;
  std::filesystem::path data_dir;
  std::filesystem::path keys_dir;
  keys secrets;  // replaced in place when they are rotated
  sign_in_settings sign_in;
  geo_settings geo;
  key_service_settings key_service;
  archive_settings archive;
  etcd_access etcd;  // origins and etcd members; one certificate serves as server, peer and client
  /// Empty if an existing etcd is named. Member k runs on the machine of origin k.
  std::vector<etcd_member_address> etcd_members;
  data_owner owner;              // its store is known once the data folder has been opened
  std::string certificate_file;  // HTTPS if set
  std::string key_file;
  std::string public_host;      // of its public URL, which the certificate must name
  std::string ca_file;          // what the operator's commands trust; this host may lack the file
  std::uint32_t capacity = 0;   // viewers; 0 works one out
  std::uint32_t threads = 1;    // never 0
  double cores = 1;             // this edge's share of its host, which may be a fraction of one
  std::vector<int> pinned_to;   // cores; empty for wherever the kernel puts it
  double link_mbit_s = 0;       // this edge's own; 0 if it is not stated
  double site_link_mbit_s = 0;  // that its site's edges share; likewise
  std::uint32_t edges_on_host = 1;
  std::uint32_t burst_mbit_s = 0;  // 0: only the send window paces
  std::uint32_t access_log_one_in = 0;
  bool emulate_distance = false;  // delay messages between sites by half their round trip
};

/// Those that this process may run on, and no more than its control group has time for.
std::uint32_t usable_cores();

/// Throws std::runtime_error, naming the line and the cause. The node's `data_dir` is a folder of its name in
/// `data_root`, or in the file's `data_dir` if that is empty. It is created if it is missing.
node_settings load_node_settings(const std::filesystem::path& file, const std::string& node_name,
                                 const std::filesystem::path& data_root = {});

}  // namespace touchline::cluster
