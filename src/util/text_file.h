// Text files that people write or export: keys, tokens, headers and lists.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::util {

/// Its lines that are not blank, less the space and invisible marks around each, such as byte order marks.
/// Throws std::runtime_error, naming `source`, unless it is UTF-8 text.
std::vector<std::string> lines_of_text(std::string_view text, std::string_view source);

std::vector<std::string> read_lines(const std::filesystem::path& path);

/// Of a file that holds one value. Throws if it has none, or more.
std::string read_line(const std::filesystem::path& path);

}  // namespace touchline::util
