// Restarts one node's process, here or through the operator's own command.
#pragma once

#include <filesystem>
#include <string>

#include "ctl/cluster_file.h"

namespace touchline::ctl {

/// Whether the record's pid is still that node's process on this host. Pids are reused.
bool is_running_node(const node_record& node);

/// Stops the process, runs its `argv` in a session of its own, and gives the new pid. Throws.
pid_t restart_here(const node_record& node, const std::filesystem::path& log);

/// Runs a shell command in which {name}, {host} and {role} stand for the node's. Throws if it fails.
void restart_with(const std::string& command, const node_record& node);

}  // namespace touchline::ctl
