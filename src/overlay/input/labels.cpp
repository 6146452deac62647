#include "overlay/input/labels.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace touchline::overlay {

using util::json;

bool is_name(const std::string& text) {
  return !text.empty() && text.size() <= max_name_bytes && std::ranges::none_of(text, absl::ascii_iscntrl) &&
         json::parse(util::dump(text)) == text;
}

bool is_colour(const std::string& text) {
  if (text.starts_with('#')) {
    return (text.size() == 4 || text.size() == 7) &&
           std::all_of(text.begin() + 1, text.end(), absl::ascii_isxdigit);
  }
  constexpr std::array css_names{"aqua",    "black", "blue",   "brown", "crimson", "cyan",    "fuchsia",
                                 "gold",    "gray",  "green",  "grey",  "lime",    "magenta", "maroon",
                                 "navy",    "olive", "orange", "pink",  "purple",  "red",     "silver",
                                 "skyblue", "teal",  "white",  "yellow"};
  return std::ranges::count(css_names, absl::AsciiStrToLower(text)) != 0;
}

bool is_link(const std::string& text) {
  constexpr std::size_t max_link_bytes = 1024;
  const auto is_blank = [](char each) { return each == ' ' || absl::ascii_iscntrl(each); };
  return (absl::StartsWithIgnoreCase(text, "https://") || absl::StartsWithIgnoreCase(text, "http://")) &&
         !text.ends_with("://") && text.size() <= max_link_bytes && std::ranges::none_of(text, is_blank);
}

std::string excerpt(const json& value) {
  return util::dump(value.is_string() ? json(value.get<std::string>().substr(0, max_name_bytes)) : value)
      .substr(0, 2 * max_name_bytes);
}

std::string check_keys(const json& value, std::string_view what,
                       std::initializer_list<std::string_view> known) {
  if (!value.is_object()) {
    return fmt::format(R"({} must be a JSON object; its keys are "{}")", what, fmt::join(known, R"(", ")"));
  }
  for (const auto& [key, member] : value.items()) {
    if (std::ranges::count(known, key) == 0) {
      return fmt::format(R"({} has the unknown key {}; its keys are "{}")", what, excerpt(key),
                         fmt::join(known, R"(", ")"));
    }
  }
  return {};
}

std::string read_text(const json& object, const std::string& key, const text_rule& rule, std::string& out) {
  const auto value = object.find(key);
  if (value == object.end() || value->is_null()) {
    return {};
  }
  if (!value->is_string() || !rule.allows(value->get<std::string>())) {
    return fmt::format("{} is {}, which is not {}", excerpt(key), excerpt(*value), rule.allowed);
  }
  out = value->get<std::string>();
  return {};
}

std::string read_count(const util::json& object, const char* key, const char* unit, std::uint32_t max,
                       std::uint32_t& out) {
  const auto count = object.find(key);
  if (count == object.end()) {
    return {};
  }
  const double number = count->is_number() ? count->get<double>() : 0;
  if (number < 1 || number > max || number != std::trunc(number)) {
    return fmt::format(R"("{}" must be a whole number of {}, from 1 to {})", key, unit, max);
  }
  out = static_cast<std::uint32_t>(number);
  return {};
}

std::string first_error(std::initializer_list<std::string> errors) {
  const auto* found = std::ranges::find_if_not(errors, &std::string::empty);
  return found == errors.end() ? "" : *found;
}

json texts_json(std::initializer_list<std::pair<const char*, std::string>> members) {
  json object = json::object();
  for (const auto& [key, text] : members) {
    if (!text.empty()) {
      object[key] = text;
    }
  }
  return object;
}

}  // namespace touchline::overlay
