// The last map and catalogues, kept on disk so that an edge which restarts with no origin in reach still
// knows its replicas and matches. All of it can be had again, so a file that is missing or damaged is passed
// over.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cluster/data_owner.h"
#include "cluster/map.pb.h"
#include "feed/wire.pb.h"

namespace touchline::feed {

/// In an edge's data folder.
constexpr const char* saved_feed_file = "feed.state";

/// Nothing if the file is missing or damaged, or belongs to another cluster, store or format.
std::optional<wire::update> load_feed(const std::filesystem::path& file, const cluster::data_owner& owner);
/// False, with a line in the log, if the disk refuses.
bool save_feed(const std::filesystem::path& file, const cluster::data_owner& owner,
               const wire::update& state);

/// An edge's settings need not name the present origins, and it leaves its map behind when it changes store.
/// This is `roster`, brought up to date with the origins of the last map that the folder has set aside.
cluster::cluster_map with_last_origins(cluster::cluster_map roster, const std::filesystem::path& folder,
                                       const std::string& cluster_id);

}  // namespace touchline::feed
