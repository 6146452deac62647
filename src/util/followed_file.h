// A value that comes from a file which may be replaced while the process runs.
#pragma once

#include <filesystem>
#include <functional>

#include "util/log.h"

namespace touchline::util {

/// Reads the file now, and again whenever it has changed. While it cannot be read, the last value stays.
template <class Value>
std::function<Value()> follow(const std::filesystem::path& file,
                              Value (*read)(const std::filesystem::path&)) {
  const std::filesystem::file_time_type written = std::filesystem::last_write_time(file);
  return [file, read, written = written, value = read(file)]() mutable {
    try {
      if (const auto now = std::filesystem::last_write_time(file); now != written) {
        value = read(file);
        written = now;
      }
    } catch (const std::runtime_error& error) {
      log::warn("keeping what the file held before", {{"file", file.string()}, {"cause", error.what()}});
    }
    return value;
  };
}

}  // namespace touchline::util
