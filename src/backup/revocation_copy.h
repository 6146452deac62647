// Copies a running cluster's pages of revocations, for a backup and for the list in the operator's folder.
#pragma once

#include <filesystem>

#include "cluster/revocation_pages.h"
#include "ctl/cluster_file.h"

namespace touchline::backup {

/// Adds the pages that the map names, and that `pages` lacks. Throws if no origin gives one.
void fetch_pages(const ctl::cluster_file& cluster, const cluster::cluster_map& map, cluster::page_map& pages);

/// Adds the cluster's revocations, erasures and removals to the list beside its cluster.json, so that they
/// outlive every disk of the cluster. It only warns if it fails.
void keep_revocations(const std::filesystem::path& cluster);

}  // namespace touchline::backup
