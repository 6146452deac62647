// HLS playlists. The media playlist is a function of the seals alone, and its names are relative, so it is
// the same text for every viewer on every node and a player can change node between two reloads.
#pragma once

#include <string>
#include <vector>

#include "feed/follower.h"

namespace touchline::overlay {

/// Names segments `N.m4s`, and each initialisation segment `init.mp4?v=HASH` (the seal's init_hash in hex).
std::string live_playlist(const feed::match& match);

/// One redundant variant for each URL, in order. Each is a session's URL with no trailing slash.
std::string master_playlist(const feed::match& match, const std::vector<std::string>& session_urls);

}  // namespace touchline::overlay
