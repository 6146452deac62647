// A list of members, as an operator writes or exports it: a CSV file of one column.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace touchline::ctl {

/// Each line's `sub`. Any text can be a `sub`, so a misread one would be revoked with no complaint. It
/// therefore throws std::runtime_error, naming `source`, at a line that could mean two things.
std::vector<std::string> parse_member_list(std::string_view text, std::string_view source);

}  // namespace touchline::ctl
