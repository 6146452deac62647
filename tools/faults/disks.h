// What faults do to a node's data folder. Each blocks, and returns why it failed, or empty text.
#pragma once

#include <filesystem>
#include <string>

namespace touchline::faults {

std::string wipe_disk(const std::filesystem::path& data_dir);
/// Keeps a copy beside the folder, in place of any earlier one. The node must be frozen meanwhile.
std::string remember_disk(const std::filesystem::path& data_dir);
/// Puts that copy back, and uses it up.
std::string roll_disk_back(const std::filesystem::path& data_dir);

}  // namespace touchline::faults
