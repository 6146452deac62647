// Finds a match by its name in the edge's copy of the feed, once that is fresh enough for the request, and
// makes the refusals that rest on that copy.
#pragma once

#include <functional>
#include <string_view>

#include "admin/description_routes.h"
#include "edge/edge_context.h"
#include "model/match_freshness.h"

namespace touchline::edge {

/// Calls back with true once the copy holds all that any origin has confirmed until now, which takes a few
/// heartbeats. With false if the edge does not have the live feed.
void await_confirmation(util::scheduler& clock, const feed::follower& feed, std::function<void(bool)> then);

/// Calls back with the match, or answers 404 or 503.
void with_match(util::scheduler& clock, const feed::follower& feed, std::string_view name, freshness needed,
                const http::response_handle& reply, std::function<void(const feed::match&)> found);

/// The same, for the routes that origins have too.
admin::match_finder match_finder_for(util::scheduler& clock, const feed::follower& feed);

void refuse_unknown_match(const http::response_handle& reply);
/// For a refusal that rests on what the feed has brought, and that a player would take as final. It is given
/// if the copy is confirmed and `still_holds`. Otherwise the answer is 503.
void refuse_once_confirmed(const edge_context& edge, const http::response_handle& reply, int status,
                           std::string detail, std::function<bool()> still_holds);
/// A match can be joined, its sessions work, and their receipts are taken, until an hour after it ends.
bool answered_if_closed(const edge_context& edge, const feed::match& match,
                        const http::response_handle& reply);

/// The match, or its replay bill if its own has closed. Null if the join has been answered.
const feed::match* match_to_join(const edge_context& edge, const feed::match& match,
                                 const http::response_handle& reply);

}  // namespace touchline::edge
