// The folder that holds a cluster's secrets, which only its owner can enter.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/config/secrets_file.h"
#include "cluster/config/settings_file.h"
#include "util/file_lock.h"

namespace touchline::cluster {

/// Makes the tokens and keys, and a certificate for an etcd on `etcd_hosts` if there are any.
/// Throws if the folder already has keys.
void generate_keys(const std::filesystem::path& folder, const std::vector<std::string>& etcd_hosts);
bool has_keys(const std::filesystem::path& folder);
void make_keys_folder(const std::filesystem::path& folder);
/// Throws if the folder is a host's.
secrets_file read_operators_secrets(const std::filesystem::path& folder);

/// Where generate_keys() puts etcd's files. It has no endpoints.
etcd_access own_etcd_files(const std::filesystem::path& folder);
/// Of the authorities and the certificate in those files. It fits in a metric, and is never 0. Throws.
std::uint32_t fingerprint_of(const etcd_access& files);
/// Those of the cluster's own etcd members.
std::vector<std::string> etcd_hosts(const settings_file& file);
/// Whether etcd's certificate names all of those.
bool etcd_certificate_fits(const settings_file& file);
/// The certificate and key of etcd's authority. Only the operator's folder has it, and none that 0.5.0 made.
std::filesystem::path etcd_authority_file(const std::filesystem::path& folder);
/// Issues etcd's certificate again unless it names all of those hosts. False if that needs a new authority.
bool fit_etcd_certificate(const settings_file& file);
/// A new authority, and one certificate under it for all of those hosts.
void issue_etcd_files(const std::filesystem::path& folder, const std::vector<std::string>& hosts);

/// Held by each command that changes the operator's folder, from before it reads the settings or the keys.
util::file_lock lock_keys(const std::filesystem::path& settings_path);

}  // namespace touchline::cluster
