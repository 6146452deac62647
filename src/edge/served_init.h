// The initialisation segment that a player gets, whether it asks an edge or the CDN.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "edge/edge_context.h"

namespace touchline::edge {

/// Gives the published one with that hash, or else the newest, as the match serves it. `key` protects it.
/// It gives null if the bytes cannot be got. `done` may run before this returns.
void read_served_init(const edge_context& edge, const feed::match& match,
                      const std::optional<std::string>& hash, std::optional<model::content_key> key,
                      std::function<void(shared_bytes)> done);

}  // namespace touchline::edge
