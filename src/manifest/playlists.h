// HLS media playlists. Each is a function of the seals alone, and its names are relative, so a player can
// change node between two reloads. Only a node whose link is full lists anything else: a lower rendition.
#pragma once

#include <functional>
#include <string>

#include "feed/follower.h"

namespace touchline::manifest {

/// Names segments `N.m4s`, and each initialisation segment `init.mp4?v=HASH` (the seal's init_hash in hex).
/// It starts no earlier than the track did. Where `stand_in` gives another rendition for a number, the
/// playlist has that one's init, and adds `rendition=ID` to the names. It lists the 30 newest segments, or
/// three target durations if that is more. It lists no more than `most`, and no fewer than `least` if it has
/// so many.
std::string live_playlist(const feed::match& match, track_id track = 0,
                          const std::function<track_id(segment_number)>& stand_in = {},
                          std::size_t most = SIZE_MAX, std::size_t least = 0);

/// What viewers get for a published initialisation segment: with bands, the picture is taller. Null for null.
shared_bytes served_init(const model::catalogue& choices, shared_bytes published);

}  // namespace touchline::manifest
