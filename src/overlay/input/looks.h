// A match's looks: the players' and teams' names, crests, colours, font and phrases. They can change while
// the match runs. Once they have, every seal carries a copy, so a segment always shows those of its own time.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "overlay/phrases.h"
#include "util/json.h"

namespace touchline::overlay {

/// Those that the next segment will show.
model::looks looks_of(const model::catalogue& choices);
model::looks looks_of(const model::catalogue& choices, const model::seal& sealed);

// Each of these returns the cause and the mend, or nothing if all is well.

std::string read_teams(const util::json& teams, model::team& home, model::team& away);
std::string read_players(const util::json& players, google::protobuf::RepeatedPtrField<model::player>& out);
/// Replaces all the names.
std::string put_players(model::looks& looks, std::string_view body);
/// Replaces all but the players and the crests. What it does not say of a team is as the match was created.
std::string put_theme(model::looks& looks, const model::catalogue& choices, std::string_view body);

/// What those two read.
util::json players_body(const model::looks& looks);
util::json theme_body(const model::looks& looks);

/// As a catalogue has them. Empty if neither is described.
util::json teams_json(const model::looks& looks);
/// As a descriptor has them: with the names that the book gives them, and with their crests.
util::json teams_json(const model::looks& looks, std::string_view match, const phrasebook& book);
/// The font and the colours that have been chosen.
util::json theme_json(const model::looks& looks);

/// The built-in book with the theme's phrases. Those for `es` apply to `es-MX` too, under its own.
std::shared_ptr<const phrasebook> phrasebook_for(const model::looks& looks, std::string_view language_tag);

/// Null if no player has that id.
const model::player* find_player(const model::looks& looks, std::string_view id);

}  // namespace touchline::overlay
