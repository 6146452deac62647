#pragma once

#include "edge/edge_context.h"
#include "render/object_key.h"

namespace touchline::edge {

/// Answers a request for a segment or a part in which the track has no media: with silence if that is what
/// the playlists list, and otherwise with 404.
void answer_gap(const edge_context& edge, const feed::match& match,
                const std::shared_ptr<const feed::held_seal>& held, const render::source_key& wanted,
                const http::response_handle& reply);

}  // namespace touchline::edge
