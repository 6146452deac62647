// A package of sponsors, as the operator writes it. It takes a place in the catalogue's list of sponsors, so
// a viewer chooses it as they would one of those.
#pragma once

#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "util/json.h"

namespace touchline::overlay {

/// Returns the cause and the mend, or nothing if all is well. `unknown_sponsor` is set if that is the cause.
std::string read_package(const model::catalogue& choices, std::string_view body, model::package& out,
                         bool& unknown_sponsor);
/// What read_package reads.
util::json package_json(const model::catalogue& choices, const model::package& package);

}  // namespace touchline::overlay
