// Starts one member of the origins' etcd, so that running the same command again is always safe.
// Raft trusts a member's disk: one that has forgotten a vote or an entry can lose confirmed writes. So a
// member that finds the others at work never votes from its own disk. It is removed and added again empty.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace touchline::origin {

struct etcd_peer {
  std::string name;
  std::string client_url;  // https://host:port
  std::string peer_url;    // https://host:port
};

struct etcd_member_settings {
  std::string name;
  std::vector<etcd_peer> members;  // this one too
  std::string client_listen;       // https://address:port; empty for this member's client_url
  std::string peer_listen;         // likewise, for its peer_url
  std::filesystem::path data_dir;
  std::string ca_file;
  /// For serving and for connecting, to clients and peers alike: it needs both key usages, and the hosts of
  /// this member's URLs among its names.
  std::string certificate_file;
  std::string key_file;
  std::string program = "etcd";  // looked up in PATH
};

/// Replaces this process with etcd. Returns an exit status only if that fails.
int run_etcd_member(const etcd_member_settings& settings);

}  // namespace touchline::origin
