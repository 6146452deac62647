// The attributes that tell an HLS player how to get a content key.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "model/match.pb.h"

namespace touchline::manifest {

/// No playlist suits every player: hls.js stalls on an `identity` tag, and Shaka refuses one of Clear Key.
enum class key_tags : std::uint8_t { identity, drm_systems };

/// Those of each EXT-X-KEY tag. `session_path` leads from the playlist to the session's URL, with any slash.
std::vector<std::string> key_attributes(const model::content_key& key, key_tags form,
                                        std::string_view session_path);

}  // namespace touchline::manifest
