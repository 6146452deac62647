#include "origin/metadata/record_keys.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

namespace touchline::origin {
namespace {

/// In the order of `record`.
constexpr std::array<std::string_view, 7> folders{"head-video",     "head-events",  "seal",     "batch",
                                                  "segment-prints", "event-prints", "summaries"};

}  // namespace

std::string key_of(record kind, match_id match, std::uint64_t index) {
  return fmt::format("feed/{}/{:010}/{:020}", folders.at(static_cast<std::size_t>(kind)), match, index);
}

std::optional<record_key> parse_key(const std::string& key) {
  const std::vector<std::string> parts = absl::StrSplit(key, '/');
  record_key parsed;
  if (parts.size() != 4 || !absl::SimpleAtoi(parts[2], &parsed.match) ||
      !absl::SimpleAtoi(parts[3], &parsed.index)) {
    return std::nullopt;
  }
  const auto* const folder = std::ranges::find(folders, parts[1]);
  if (folder == folders.end()) {
    return std::nullopt;
  }
  parsed.kind = static_cast<record>(folder - folders.begin());
  return parsed;
}

key_range range_of(record kind, match_id match, std::uint64_t first, std::uint64_t end) {
  return {.first = key_of(kind, match, first), .end = key_of(kind, match, end)};
}

key_range all_heads(revision modified_after) {
  key_range heads = key_range::under("feed/head-");
  heads.modified_after = modified_after;
  return heads;
}

key_range all_batches() {
  return key_range::under("feed/batch/");
}

}  // namespace touchline::origin
