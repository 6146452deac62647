// The "protection" member of a catalogue.
#pragma once

#include <string>

#include "model/match.pb.h"
#include "util/json.h"

namespace touchline::overlay {

/// Returns the cause and the mend, or nothing if all is well.
std::string read_protection(const util::json& catalogue, model::catalogue& out);

/// Members can read it, so it leaves out all that concerns a key service. read_protection() takes it.
util::json protection_json(const model::protection& protection);

}  // namespace touchline::overlay
