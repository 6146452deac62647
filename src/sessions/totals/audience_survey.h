// Reads and erases viewers' profiles. The first three functions are those of `accounts`.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

void read_audience_page(quorum_client& quorum, std::size_t shard_count, match_id match, std::uint32_t bill,
                        const audience_query& query, std::uint64_t cursor,
                        std::function<void(std::optional<audience_page>)> done);
void read_viewer(quorum_client& quorum, match_id match, session_id session,
                 std::function<void(std::optional<viewer_profile>)> done);
void survey_member(quorum_client& quorum, std::uint32_t shard_count, match_id match, member_id member,
                   audience_callback done);

/// Takes the member's id out of all their sessions.
/// The `known` sessions are the member's even if they have no profile yet. `done` gets the number of
/// sessions.
void forget_member(quorum_client& quorum, std::uint32_t shard_count, match_id match, member_id member,
                   const std::vector<session_id>& known, erasure_callback done);

}  // namespace touchline::sessions
