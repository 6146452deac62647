// What an edge does for a player that reads playlists or a manifest, whichever format that is in.
#pragma once

#include "edge/edge_context.h"
#include "edge/routes/player_quirks.h"

namespace touchline::edge {

/// Such a player forgets redirects, so it is not to be moved.
void mark_stock_player(const edge_context& edge, const session_request& request);

/// Whether that segment or part has come, or the match has ended.
bool has_come(const feed::match& match, std::uint64_t segment, std::optional<std::uint64_t> part);
/// Runs `answer` once that is so. Otherwise it answers 503, or 403 if the session is revoked meanwhile.
void hold_until(const edge_context& edge, const session_request& request, std::uint64_t segment,
                std::optional<std::uint64_t> part, std::function<void()> answer,
                std::optional<millis> hold_ms = {});

/// Gives the viewer's present choice, or the last that is known here if its replicas do not answer.
void find_choice(const edge_context& edge, const session_claims& session, const feed::match& match,
                 std::function<void(combination)> done);
/// Empty if the catalogue has no such language.
std::string_view language_tag(const feed::match& match, std::uint64_t index);

/// The session's URLs that the player is to know, the preferred one first.
std::vector<std::string> urls_for(const edge_context& edge, const session_claims& session,
                                  player_quirks player, std::string_view shared_url);

/// Of a list that the player reloads. `move_on` is as in balancing.h.
std::string reload_headers(const edge_context& edge, bool move_on);

}  // namespace touchline::edge
