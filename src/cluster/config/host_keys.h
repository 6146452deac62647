// A keys folder for each host, with only what the nodes of that host need.
#pragma once

#include "cluster/config/settings_file.h"

namespace touchline::cluster {

/// Beside the settings. It has a folder for each host, and in that the host's `keys`.
std::filesystem::path host_keys_folder(const settings_file& file);

/// Makes them all afresh from the operator's keys folder. Throws if that is itself a host's.
void write_host_keys(const settings_file& file);

}  // namespace touchline::cluster
