// The operator's way of writing who gets which ads, and of starting a break.
#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "model/match.pb.h"
#include "util/json.h"
#include "util/types.h"

namespace touchline::ads {

/// Replaces the plan with the body of `PUT /ads`. Returns the cause and the mend, or nothing if all is well.
std::string put_plan(model::catalogue& choices, std::string_view body);

/// The length in `{"duration_s": 120}`. Otherwise the cause and the mend.
std::variant<millis, std::string> parse_break(std::string_view body);

util::json creative_json(const model::advertising& all, const model::creative& one);
util::json break_json(const model::advertising& all);
/// The answer to `GET /ads`.
util::json advertising_json(const model::catalogue& choices);

}  // namespace touchline::ads
