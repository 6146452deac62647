// A cluster's secrets: made once, kept in a folder that only its owner can enter, and never replaced.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/config/settings.h"

namespace touchline::cluster {

struct key_file {
  std::string cluster_id;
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
