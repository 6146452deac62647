// Whether a session may choose a sponsor, a package or none, at its join or in a change.
#pragma once

#include "edge/edge_context.h"

namespace touchline::edge {

/// If not, it answers the request.
bool authorise_sponsor(const sponsor_filter& sponsors, const feed::match& match, combination choice,
                       const http::response_handle& reply);

}  // namespace touchline::edge
