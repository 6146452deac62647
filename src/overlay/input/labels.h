// Checks on the text and colours that an operator gives for teams, players and sponsors.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "util/json.h"
#include "util/json_fault.h"

namespace touchline::overlay {

/// Of an id, a name or a sponsor's text.
constexpr std::size_t max_name_bytes = 128;

struct text_rule {
  bool (*allows)(const std::string&);
  const char* allowed;  // completes "which is not ..."
};

/// 1 to max_name_bytes of UTF-8, with no control characters.
bool is_name(const std::string& text);
bool is_colour(const std::string& text);
/// An http or https URL.
bool is_link(const std::string& text);

constexpr text_rule name_rule{is_name, "a name of 1 to 128 bytes with no control characters"};
constexpr text_rule colour_rule{is_colour, R"(a colour such as "#c8102e" or "red")"};
constexpr text_rule link_rule{is_link, "an http or https URL of up to 1024 bytes, with no spaces"};

/// Enough of a user's value to recognise it by.
std::string excerpt(const util::json& value);
using util::why_not_an_object;

// Each of these returns the cause and the mend, or nothing if all is well.

/// `value` must be an object with no other keys than `known`. `what` names it, as in "the catalogue".
std::string check_keys(const util::json& value, std::string_view what,
                       std::initializer_list<std::string_view> known);
/// Leaves `out` alone if the member is absent or null.
std::string read_text(const util::json& object, const std::string& key, const text_rule& rule,
                      std::string& out);
/// Leaves `out` alone if the member is absent.
std::string read_count(const util::json& object, const char* key, const char* unit, std::uint32_t max,
                       std::uint32_t& out);
std::string first_error(std::initializer_list<std::string> errors);

/// An object of those members whose text is not empty.
util::json texts_json(std::initializer_list<std::pair<const char*, std::string>> members);

}  // namespace touchline::overlay
