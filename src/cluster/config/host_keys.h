// A keys folder for each host, with only what the nodes of that host need.
#pragma once

#include "cluster/config/settings_file.h"

namespace touchline::cluster {

/// Beside the settings. It has a folder for each host, and in that the host's `keys`.
std::filesystem::path host_keys_folder(const settings_file& file);

/// Makes them afresh from the operator's keys folder. Throws if that is itself a host's. A host whose nodes
/// have all been removed may have been broken into, so its folder is left as it is, and its name is returned.
/// With `only_host`, every other folder is left too.
std::vector<std::string> write_host_keys(const settings_file& file, std::string_view only_host = {});
/// Adds their names and hosts to `removed-nodes` beside the settings, for that. Only the operator takes a
/// line out, since a restored map has forgotten later removals. It does nothing in a host's folder.
void add_removed_nodes(const settings_file& file, const std::vector<std::string>& names);
/// The nodes that it lists, unless they have been given other hosts since.
std::vector<std::string> removed_nodes(const settings_file& file);

}  // namespace touchline::cluster
