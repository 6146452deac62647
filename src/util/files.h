// Whole files, read and replaced. Failures throw std::system_error, naming the path.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace touchline::util {

std::string read_file(const std::filesystem::path& path);

/// Replaces the file atomically and durably. Only its owner can read it.
void write_file(const std::filesystem::path& path, std::string_view bytes);

/// Makes the names in it durable.
void flush_folder(const std::filesystem::path& folder);

}  // namespace touchline::util
