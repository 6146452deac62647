// Which of the settings' nodes are still in service. The settings keep every node, since ids go by position.
//
// `removed-nodes`, beside the operator's settings, has the name and host of each that has been removed. Only
// the operator takes a line out, since a restored map has forgotten later removals. A host's keys folder has
// that host's lines.
#pragma once

#include "cluster/config/settings_file.h"

namespace touchline::cluster {

constexpr const char* removed_nodes_file = "removed-nodes";

/// It does nothing in a host's folder.
void add_removed_nodes(const settings_file& file, const std::vector<std::string>& names);
/// The nodes that the operator's list has, unless they have been given other hosts since.
std::vector<std::string> removed_nodes(const settings_file& file);
/// The same for the list in a host's keys folder, which has no keys for them.
std::vector<std::string> removed_from_host(const settings_file& file);
/// That list's text.
std::string removed_lines_of(const settings_file& file, const std::string& host);

/// Those that neither the operator's list nor the settings call removed, in order.
std::vector<node_section> nodes_in_service(const settings_file& file);

}  // namespace touchline::cluster
