// GET and PUT of a session's preferences.
#pragma once

#include "edge/edge_context.h"

namespace touchline::edge {

void get_preferences(const edge_context& edge, const session_request& request);
void put_preferences(const edge_context& edge, const session_request& request);

/// Answers a request that the session's replicas did not confirm.
void refuse_unconfirmed(const http::response_handle& reply, sessions::outcome status);

}  // namespace touchline::edge
