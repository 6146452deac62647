// The archive in an S3 bucket, which all origins share. Its objects' names begin with the cluster's id.
#pragma once

#include <memory>

#include "cluster/config/settings.h"
#include "origin/archive/shelf.h"

namespace touchline::origin {

/// Null if the settings name none. It makes no request.
std::shared_ptr<const shelf> open_bucket(const cluster::archive_settings& settings,
                                         const std::string& cluster_id);

}  // namespace touchline::origin
