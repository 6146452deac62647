#include "edge/monitoring/cmcd.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace touchline::edge {
namespace {

/// Players are not trusted, and their figures are added up.
constexpr std::uint32_t max_value = 200'000;

std::string_view take_entry(std::string_view& list) {
  list.remove_prefix(std::min(list.find_first_not_of(' '), list.size()));
  std::size_t end = 0;
  for (bool quoted = false; end < list.size() && (quoted || list[end] != ',');
       end += list[end] == '\\' ? 2 : 1) {
    quoted = quoted != (list[end] == '"');
  }
  const std::string_view entry = list.substr(0, end);
  list.remove_prefix(std::min(end + 1, list.size()));
  return entry;
}

/// Version 2 has lists in place of numbers, such as `(3200)` or `(128;a 3200;v)`. The picture's counts.
void read_number(std::string_view entry, std::string_view key, std::optional<std::uint32_t>& out) {
  if (!entry.starts_with(key)) {
    return;
  }
  const absl::string_view values(entry.data() + key.size(), entry.size() - key.size());
  for (const absl::string_view item : absl::StrSplit(values, absl::ByAnyChar("( )"))) {
    const std::pair<absl::string_view, absl::string_view> tagged = absl::StrSplit(item, ';');
    const auto [number, track] = tagged;
    if (std::uint32_t value = 0;
        (track.empty() || track == "v" || track == "av") && absl::SimpleAtoi(number, &value)) {
      out = std::min(value, max_value);
      return;
    }
  }
}

}  // namespace

void cmcd::read(std::string_view list) {
  while (!list.empty()) {
    const std::string_view entry = take_entry(list);
    present = true;
    stalled |= entry == "bs";
    starting |= entry == "su";
    read_number(entry, "br=", bitrate_kbit_s);
    read_number(entry, "bl=", buffer_ms);
    read_number(entry, "msd=", start_ms);
  }
}

cmcd cmcd_of(const http::request& request) {
  cmcd said;
  said.read(request.parameter("CMCD").value_or(""));
  for (const std::string_view name : {"CMCD-Object", "CMCD-Request", "CMCD-Session", "CMCD-Status"}) {
    said.read(request.header(name));
  }
  return said;
}

}  // namespace touchline::edge
