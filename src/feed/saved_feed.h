// The last map and catalogues, kept on disk so that an edge which restarts with no origin in reach still
// knows its keepers and matches. All of it can be had again, so a file that is missing or damaged is passed
// over.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "feed/wire.pb.h"

namespace touchline::feed {

/// Nothing if the file is missing or damaged, or belongs to another cluster or format.
std::optional<wire::update> load_feed(const std::filesystem::path& file, const std::string& cluster_id);
/// False, with a line in the log, if the disk refuses.
bool save_feed(const std::filesystem::path& file, const std::string& cluster_id, const wire::update& state);

}  // namespace touchline::feed
