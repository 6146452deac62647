// Who watched a match, as the operator reads it: one session's member, one member's sessions, and pages of
// all.
#pragma once

#include "admin/impression_routes.h"
#include "util/json.h"

namespace touchline::admin {

void serve_session(sessions::accounts& accounts, const model::match_info& match, session_id session,
                   bool names_viewer, const http::response_handle& reply);
void serve_member(sessions::accounts& accounts, const model::match_info& match, member_id member,
                  const http::response_handle& reply);

/// Reads the parameters of `by=viewer`. Answers 400 itself if it returns nothing.
std::optional<impression_query> as_audience_query(impression_query query, const http::request& request,
                                                  const http::response_handle& reply);
/// A page of `counted`'s bill, or if it has none, of what the replicas hold now.
void read_audience(sessions::accounts& accounts, const model::match_info& match,
                   const impression_query& query, const sessions::totals& counted,
                   const std::function<void(std::optional<util::json>)>& done);

}  // namespace touchline::admin
