#include "model/territories.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unicode/uloc.h>

#include <algorithm>
#include <set>

#include "util/json_fault.h"

namespace touchline::model {
namespace {

const std::set<std::string_view>& assigned_codes() {
  static const std::set<std::string_view> codes = [] {
    std::set<std::string_view> all{"XK"};  // Kosovo's, which ISO leaves to its users and databases use
    for (const char* const* code = uloc_getISOCountries(); *code != nullptr; ++code) {
      all.insert(*code);
    }
    return all;
  }();
  return codes;
}

}  // namespace

std::optional<country_code> parse_country(std::string_view text) {
  if (text.size() != 2) {
    return std::nullopt;
  }
  const country_code country{{absl::ascii_toupper(text[0]), absl::ascii_toupper(text[1])}};
  return assigned_codes().contains(country.text()) ? std::optional(country) : std::nullopt;
}

bool admits(const territories& rule, country_code country) {
  if (!country.known() && rule.denies_unknown()) {
    return false;
  }
  return rule.allow() == std::ranges::binary_search(rule.countries(), country.text());
}

std::variant<territories, std::string> parse_territories(std::string_view body) {
  constexpr std::size_t max_shown_bytes = 40;
  util::json object = util::parse_json(body).value_or(nullptr);
  if (!object.is_object()) {
    return "the territories must be a JSON object, but " + util::why_not_an_object(body);
  }
  const bool admits_unknown = object.contains("unknown") && object["unknown"] == "allow";
  if (object.contains("unknown")) {
    if ((!admits_unknown && object["unknown"] != "deny") || !object.contains("deny")) {
      return R"("unknown" is "allow" or "deny", and goes beside a "deny" list.)";
    }
    object.erase("unknown");
  }
  if (object.size() != 1 || !object.front().is_array() ||
      !(object.contains("allow") || object.contains("deny"))) {
    return R"(Send one list of countries: {"allow": ["GB", "IE"]}, or {"deny": ["US"]}.)";
  }
  std::set<std::string> countries;
  for (const util::json& each : object.front()) {
    const auto country = each.is_string() ? parse_country(each.get_ref<const std::string&>()) : std::nullopt;
    if (!country) {
      return fmt::format(
          R"({} is not a country. Use the two letters of ISO 3166-1, such as "GB" for the United Kingdom.)",
          util::dump(each).substr(0, max_shown_bytes));
    }
    countries.emplace(country->text());
  }
  territories rule;
  rule.set_allow(object.contains("allow"));
  rule.mutable_countries()->Add(countries.begin(), countries.end());
  rule.set_denies_unknown(!rule.allow() && !countries.empty() && !admits_unknown);
  return rule;
}

util::json to_json(const territories& rule) {
  util::json object;
  object[rule.allow() ? "allow" : "deny"] = std::vector(rule.countries().begin(), rule.countries().end());
  if (restricts(rule) && admits(rule, {})) {
    object["unknown"] = "allow";
  }
  return object;
}

}  // namespace touchline::model
