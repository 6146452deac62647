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

}  // namespace touchline::cluster
