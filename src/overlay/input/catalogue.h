// A match's catalogue, and a viewer's choices from it, as they arrive in JSON.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "model/types.h"
#include "util/json.h"

namespace touchline::overlay {

/// Entries in each of the three lists.
constexpr std::size_t max_catalogue_entries = 1000;
constexpr std::uint32_t default_cost = 1000;
constexpr std::uint32_t max_cost = 100'000'000;

struct parsed_catalogue {
  model::catalogue choices;
  std::string error;  // the cause and the mend, for a 400; empty if all is well
};

parsed_catalogue parse_catalogue(std::string_view body);
/// What parse_catalogue reads, with the sponsors that a viewer can choose now, and today's names.
std::string catalogue_json(const model::catalogue& choices);
/// Whether they were created alike. Later changes to the sponsors or the looks do not count.
bool same_catalogue(const model::catalogue& a, const model::catalogue& b);

struct parsed_choice {
  combination choice;
  int status = 200;        // 400 if the body is malformed, 422 if a value is outside the catalogue
  std::string error;       // the cause and the mend
  bool withdrawn = false;  // all that is wrong is that the sponsor is, and `choice` holds
};

/// Reads {"language", "stats", "sponsor"} and any "picture". Other members are ignored; language tags compare
/// without case.
parsed_choice parse_choice(const model::catalogue& choices, std::string_view body);

/// False for a sponsor that was added so lately that this node has not heard of it.
bool in_catalogue(const model::catalogue& choices, combination choice);

/// `"language":"es","stats":"radar","sponsor":"aurora"` and any picture, with no braces. `choice` must be in
/// the catalogue.
std::string choice_members(const model::catalogue& choices, combination choice);

}  // namespace touchline::overlay
