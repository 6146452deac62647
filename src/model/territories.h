// The countries in which a match may be watched, and the operator's way of writing them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "model/country.h"
#include "model/match.pb.h"
#include "util/json.h"

namespace touchline::model {

/// Nothing unless it is an assigned code of two letters, in either case.
std::optional<country_code> parse_country(std::string_view text);

inline bool restricts(const territories& rule) {
  return rule.allow() || !rule.countries().empty();
}

/// A country that is not known is kept out, unless a `deny` rule says otherwise.
bool admits(const territories& rule, country_code country);

/// From `{"allow": ["GB", "IE"]}` or `{"deny": […]}`, which may have `"unknown": "allow"`. Otherwise the
/// cause and the mend.
std::variant<territories, std::string> parse_territories(std::string_view body);
util::json to_json(const territories& rule);

}  // namespace touchline::model
