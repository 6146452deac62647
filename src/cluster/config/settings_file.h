// The cluster's one settings file, as it is written: the same text on every host.
// The defaults stand here; settings_table.h gives each member its key, unit and help.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/config/settings.h"

namespace touchline::cluster {

constexpr std::uint32_t settings_version = 1;
constexpr std::string_view settings_file_name = "touchline.toml";

struct site_section {
  std::string name;
  std::uint32_t id = 0;
  double x = 0;
  double y = 0;
  std::string shared_url;
  double link_mbit_s = 0;
  std::uint32_t line = 0;
};

/// An empty or zero member takes the value of the same name at the top of the file.
struct node_section {
  std::string name;
  std::uint32_t id = 0;
  process_role role = process_role::edge;
  std::string site;
  std::string host = "127.0.0.1";
  std::uint16_t port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t agent_port = 0;
  std::string public_url;
  std::string listen;
  std::uint32_t capacity = 0;
  std::uint32_t threads = 0;
  double link_mbit_s = 0;
  std::uint32_t burst_mbit_s = 0;
  std::string certificate_file;
  std::string key_file;
  std::string region;
  bool removed = false;
  std::uint32_t line = 0;
};

struct etcd_section {
  std::vector<std::string> endpoints;
  std::string prefix = "/touchline/";
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

struct settings_file {
  std::uint32_t version = settings_version;
  std::string keys_dir = "keys";
  std::string data_dir = "data";
  std::string listen;
  std::uint32_t capacity = 0;
  std::uint32_t threads = 0;
  bool pin_edges = false;
  double link_mbit_s = 0;
  std::uint32_t burst_mbit_s = 0;
  std::uint32_t access_log_one_in = 1000;
  std::string shared_url;
  bool https = false;
  std::string certificate_file;
  std::string key_file;
  std::string ca_file;
  bool emulate_distance = false;
  std::uint32_t origin_rtt_ms = 0;
  sign_in_settings sign_in;
  geo_settings geo;
  key_service_settings key_service;
  archive_settings archive;
  std::vector<cdn_settings> cdns;
  etcd_section etcd;
  std::vector<site_section> sites;
  std::vector<node_section> nodes;
  std::filesystem::path path;  // absolute; relative paths in the file start from its folder

  /// Empty text stays empty.
  [[nodiscard]] std::string resolve(const std::string& maybe_relative) const;
  /// The etcd member beside an origin, or the origin beside a member. Null unless each origin has one.
  [[nodiscard]] const node_section* partner_of(const node_section& node) const;
  /// An origin that is marked so, or its etcd member.
  [[nodiscard]] bool is_removed(const node_section& node) const;
  /// Where clients reach the node.
  [[nodiscard]] std::string url_of(const node_section& node) const;
  [[nodiscard]] std::string public_host_of(const node_section& node) const;
  /// Empty if it has none.
  [[nodiscard]] const std::string& shared_url_of(const site_section& site) const {
    return site.shared_url.empty() ? shared_url : site.shared_url;
  }
};

/// Throws std::runtime_error: "FILE:LINE: cause and mend".
settings_file read_settings_file(const std::filesystem::path& path);
settings_file parse_settings_file(std::string_view text, const std::filesystem::path& path);
/// What no single key can show: names that repeat, ports that clash, sites that are missing. Throws likewise.
void check_settings_file(const settings_file& file);

/// Its sites, edges and origins, at epoch 0 and with no shards.
cluster_map roster_of(const settings_file& file);

/// Settings at their defaults appear as comments, with their help.
std::string to_toml(const settings_file& file);
/// One section, to append to a file.
std::string to_toml(const site_section& site);
std::string to_toml(const node_section& node);
/// Markdown tables of every setting.
std::string settings_reference();

/// Brackets an IPv6 address.
std::string host_and_port(std::string_view host, std::uint16_t port);
bool is_loopback(std::string_view host);
bool is_ip_address(const std::string& host);

}  // namespace touchline::cluster
