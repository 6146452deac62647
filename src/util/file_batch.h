#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace touchline::util {

struct file_content {
  std::filesystem::path path;
  std::string_view bytes;
};

/// As write_file() does for each of one folder's files, but they share their waits for the disk.
void write_files(const std::vector<file_content>& files);

}  // namespace touchline::util
