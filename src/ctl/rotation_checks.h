// Whether a running cluster is ready for the next step of a rotation. A `require` throws, saying why not.
#pragma once

#include <string>
#include <vector>

#include "ctl/cluster_file.h"
#include "http/http_client.h"

namespace touchline::ctl {

/// Every edge and origin that has not been removed uses these keys.
void require_generation(const cluster_file& cluster, std::uint32_t generation);
/// The same, as an answer.
bool has_generation(const cluster_file& cluster, std::uint32_t generation);
/// The node at this URL answers, and refuses the operator's token or has keys from before that generation.
bool has_older_keys(const cluster_file& cluster, const std::string& url, std::uint32_t generation);
/// Every origin has been restarted with these keys.
void require_origins_restarted(const cluster_file& cluster, std::uint32_t generation);
/// Every etcd member runs with the keys of this cluster::fingerprint_of(), as its origin says, or else
/// answers this client.
void require_members_restarted(const cluster_file& cluster, std::uint32_t keys,
                               const http::http_client_options& client);
/// Each of these nodes answers this client, or has been removed.
void require_tls(const cluster_file& cluster, std::vector<std::string> names,
                 const http::http_client_options& client);

/// Has the operator's folder give no more keys to hosts whose machines have all been removed. It only warns
/// if the origins cannot be asked.
void note_removed_nodes(const cluster_file& cluster);

/// Those of these origins that have yet to check or fetch some of the archive.
std::vector<std::string> lacking_archive(const cluster_file& cluster,
                                         const std::vector<std::string>& origins);

/// The matches whose sessions still work, replay bills included.
std::vector<std::string> open_matches(const cluster_file& cluster);

/// Throws if the cluster runs, and has later keys than these.
void require_newest_keys(const cluster_file& cluster, std::uint32_t generation);

}  // namespace touchline::ctl
