// The last map and catalogues, kept on disk so that an edge which restarts with no origin in reach still
// knows its replicas and matches. All of it can be had again, so a file that is missing or damaged is passed
// over.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cluster/data_owner.h"
#include "feed/wire.pb.h"

namespace touchline::feed {

/// Nothing if the file is missing or damaged, or belongs to another cluster, store or format.
std::optional<wire::update> load_feed(const std::filesystem::path& file, const cluster::data_owner& owner);
/// False, with a line in the log, if the disk refuses.
bool save_feed(const std::filesystem::path& file, const cluster::data_owner& owner,
               const wire::update& state);

}  // namespace touchline::feed
