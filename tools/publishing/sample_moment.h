// A made-up moment of any match, to try its looks on.
#pragma once

#include <string>
#include <vector>

#include "model/match.pb.h"

namespace touchline::publishing {

/// "play", "goal" and so on.
std::vector<std::string> sample_moments();

/// A seal with figures for every layer, and with the catalogue's present sponsors and looks. Its events are
/// of the players with the longest names.
model::seal sample_seal(const model::catalogue& choices, const std::string& moment);

}  // namespace touchline::publishing
