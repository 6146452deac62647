// JSON from outside: parsed within a nesting limit, and written whatever bytes a string holds.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

namespace touchline::util {

using json = nlohmann::ordered_json;

constexpr int max_json_depth = 16;

/// Nothing if the text is not JSON or nests deeper than max_json_depth. It takes time in proportion to the
/// text.
std::optional<json> parse_json(std::string_view text);

/// Compact. Bytes that are not UTF-8 become U+FFFD.
std::string dump(const json& value);

}  // namespace touchline::util
