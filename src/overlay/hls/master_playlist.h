// A viewer's HLS master playlist: the ladder and the commentaries, once for each machine of its route.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "feed/follower.h"

namespace touchline::overlay {

/// Each URL is a session's, with no trailing slash, and the first is preferred. The commentary nearest to
/// `language` is the default. Renditions that are `withdrawn` are left out.
std::string master_playlist(const feed::match& match, const std::vector<std::string>& session_urls,
                            std::string_view language = {},
                            const std::function<bool(track_id)>& withdrawn = {});

}  // namespace touchline::overlay
