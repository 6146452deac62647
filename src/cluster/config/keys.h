// A cluster's secrets: kept in a folder that only its owner can enter.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/config/settings.h"

namespace touchline::cluster {

/// What clients present. A host's own keys folder has none of the three tokens, so there they are empty.
struct client_secrets {
  std::string publisher_token;
  std::string operator_token;
  std::string monitor_token;
  std::string member_secret;
};

struct key_file {
  std::string cluster_id;
  client_secrets for_clients;
  keys secrets;
};

/// Makes the tokens and keys, and a certificate for an etcd on `etcd_hosts` if there are any.
/// Throws if the folder already has keys.
void generate_keys(const std::filesystem::path& folder, const std::vector<std::string>& etcd_hosts);
bool has_keys(const std::filesystem::path& folder);
/// Throws, naming the cause and the mend.
key_file read_keys(const std::filesystem::path& folder);

/// Where generate_keys() puts etcd's files. It has no endpoints.
etcd_access own_etcd_files(const std::filesystem::path& folder);

}  // namespace touchline::cluster
