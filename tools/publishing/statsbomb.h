// Converts one match of StatsBomb's open data format: the list of its events, and perhaps its line-ups.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "util/json.h"
#include "util/types.h"

namespace touchline::publishing {

struct statsbomb_options {
  std::string home;  // a team's name; by default that of the first event
  /// When each period began. StatsBomb counts from each period's start, so a later one that is not given is
  /// taken to follow the usual break.
  std::vector<millis> period_starts_ms;
};

struct statsbomb_match {
  std::vector<util::json> events;  // named, and in order of time
  util::json teams;                // these two are as in a catalogue
  util::json players;
};

/// Throws std::runtime_error, naming the cause, if either is not in that format.
statsbomb_match convert_statsbomb(std::string_view events, std::optional<std::string_view> lineups,
                                  const statsbomb_options& options);

}  // namespace touchline::publishing
