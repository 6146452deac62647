// HTTPS under the cluster's own authority: one certificate for each host, in the keys folder.
// The authority's private key lies beside the settings and outside that folder, so no host ever gets it.
#pragma once

#include "cluster/config/settings_file.h"

namespace touchline::cluster {

/// Absolute paths. Both are empty for a node that serves plain HTTP.
struct certificate_paths {
  std::string certificate_file;
  std::string key_file;
};

bool uses_own_authority(const settings_file& file, const node_section& node);

/// The node's own pair, else the pair at the top of the file, else with `https` that of its host.
certificate_paths certificate_of(const settings_file& file, const node_section& node);

/// What a node's certificate must come from: `ca_file`, else the cluster's own authority if a node uses it,
/// else empty.
std::string trusted_authority(const settings_file& file);
/// What commands trust. It is the same, unless there are both: then it is a file that holds the two.
std::string authorities_for_commands(const settings_file& file);
/// Brings that file up to date, if there is to be one.
void write_authorities_for_commands(const settings_file& file);

/// Where the cluster's own authority is, if it has one.
certificate_paths own_authority(const settings_file& file);

enum class existing : std::uint8_t { keep, replace };

/// Issues the certificates that `https` calls for, and first makes the authority if there is none. One that
/// lacks a name of its host, or has that of a removed node, is never kept.
void issue_host_certificates(const settings_file& file, existing certificates = existing::keep);

}  // namespace touchline::cluster
