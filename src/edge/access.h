// Who may have what. Every route that gives out picture or sound, or a way to get them, asks here, and need
// not know the reasons. Whether a session has ended is for routes/session_gate.h, which comes first.
//
// - A viewer outside the match's territories is *blacked out*: it cannot join, and its segments are slates.
//   That is judged as each segment is sent, by the newest rule that the edge has and by no clock.
// - A session that is played on several screens gets about one screen's worth of video (screen_limit.h).
#pragma once

#include "edge/edge_context.h"
#include "model/territories.h"

namespace touchline::edge {

inline bool is_blacked_out(const feed::match& match, country_code country) {
  return match.info.choices().has_rights() && !model::admits(match.info.choices().rights(), country);
}

/// An edge that has been cut off for longer than a lease may have missed a rule, and so must give out none of
/// the video that it holds. While no edge has the feed, no rule can be made.
bool may_have_missed_rule(const edge_context& edge);

/// Likewise while a newer map has long waited for its pages of revocations. The feed goes on meanwhile, so
/// the edge would judge new video, playlists and keys by an old map.
bool may_have_missed_revocation(const edge_context& edge);

/// By the cluster map: the session, or its member. A request that has been held must ask again.
bool is_revoked(const edge_context& edge, const session_claims& session);

/// Whether the request may be sent to a cache, which would give it the video without asking.
inline bool may_fetch_elsewhere(const edge_context& edge, const session_request& request) {
  return !is_blacked_out(request.match, request.country) && !edge.screens.holds(request.session.session);
}

/// Call it for each segment of video, or part (from 1), that is about to be sent or pointed to. It answers
/// 429 and returns false if the session has had its share.
bool admit_draw(const edge_context& edge, viewer_slot& viewer, const model::seal& sealed, track_id track,
                int part, const http::response_handle& reply);

/// 403, with the reason.
void refuse_blacked_out(const http::response_handle& reply, country_code country);

}  // namespace touchline::edge
