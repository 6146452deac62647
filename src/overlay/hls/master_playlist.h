// A viewer's HLS master playlist: the ladder and the commentaries, once for each machine of its route.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "feed/follower.h"

namespace touchline::overlay {

/// Each URL is a session's, with no trailing slash, and the first is preferred. The commentary nearest to
/// `language` is the default.
std::string master_playlist(const feed::match& match, const std::vector<std::string>& session_urls,
                            std::string_view language = {});

}  // namespace touchline::overlay
