// Why a text is not the JSON object that it should be, in words for whoever wrote it.
#pragma once

#include <string>
#include <string_view>

namespace touchline::util {

/// Of a text for which parse_json() gave no object. It is a clause, such as "it is empty".
std::string why_not_an_object(std::string_view text);

}  // namespace touchline::util
