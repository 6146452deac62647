// Gives a live session the content keys that the cluster has made. Keys from a key service are never given
// out: only its DRM systems may do that.
#pragma once

#include <optional>
#include <string_view>

#include "edge/edge_context.h"

namespace touchline::edge {

/// One that a kept segment uses or announces, or null.
const model::content_key* find_key(const feed::match& match, std::string_view id);

/// For GET init.mp4: the key that `key=ID` names, or else the newest, or nothing in a clear match. False if
/// the request has been refused.
bool find_key_of_init(const edge_context& edge, const session_request& request,
                      std::optional<model::content_key>& key);

/// GET keys/{id}: the 16 bytes, for KEYFORMAT="identity".
void serve_key(const edge_context& edge, const session_request& request, std::string_view hex_id);

/// POST licence: a Clear Key request and its answer (W3C Encrypted Media Extensions, 9.1).
void serve_licence(const edge_context& edge, const session_request& request);

/// Empty if it is not a licence request.
std::vector<std::string> key_ids_in(std::string_view body);

}  // namespace touchline::edge
