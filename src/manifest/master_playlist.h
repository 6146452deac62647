// A viewer's HLS master playlist: the ladder and the commentaries, once for each machine of its route.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "feed/follower.h"

namespace touchline::manifest {

/// Each URL is a session's, with no trailing slash, and the first is preferred. The commentary nearest to
/// `language` is the default. Renditions that are `withdrawn` are left out. Where a player that ignores
/// EXT-X-START would start far behind, the playlists' URLs ask them to list nothing before `first_wanted`.
std::string master_playlist(const feed::match& match, const std::vector<std::string>& session_urls,
                            std::string_view language = {},
                            const std::function<bool(track_id)>& withdrawn = {},
                            segment_number first_wanted = 0);

}  // namespace touchline::manifest
