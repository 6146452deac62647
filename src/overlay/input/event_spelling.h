// Rewrites an event in the spelling that is stored and that the tracker reads. It runs once, on the way in,
// so a stored event never changes its meaning when a later release understands more.
//
// Case, spacing and a few synonyms are understood, and a numeric id becomes text. A likely typo of a known
// type, field, team or colour is refused, since guessing could put a goal on the wrong side. Any other word
// is unknown, and is kept as it is.
#pragma once

#include <string>
#include <string_view>

#include "util/json.h"

namespace touchline::overlay {

/// Returns the cause and the mend if the event is refused, and otherwise nothing.
std::string normalise_spelling(util::json& event);

/// Of a normalised event: whether its type can change an overlay.
bool is_known_type(std::string_view type);
bool is_known_field(const std::string& type, std::string_view key);
/// Whether it has a source and an id in place of a number.
bool is_named(const util::json& event);

/// Whether a tracked person of that `team` is a referee or the like, and not a player of an unstated side.
bool names_officials(const std::string& team);

}  // namespace touchline::overlay
