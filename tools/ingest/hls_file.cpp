#include "ingest/hls_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <vector>

namespace touchline::ingest {

std::optional<std::int64_t> segment_index(std::string_view file_name) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(file_name), absl::ByAnyChar("_."));
  std::int64_t index = 0;
  return parts.size() == 3 && absl::SimpleAtoi(parts[1], &index) ? std::optional(index) : std::nullopt;
}

bool is_top_rung(std::string_view file_name) {
  return file_name.starts_with("v0_");
}

}  // namespace touchline::ingest
