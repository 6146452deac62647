// HLS media playlists. Each is a function of the seals alone, and its names are relative, so a player can
// change node between two reloads. Only a node whose link is full lists anything else: a lower rendition.
#pragma once

#include <functional>
#include <string>

#include "feed/follower.h"

namespace touchline::overlay {

/// The target duration for a match's first seal to fix, since HLS lets it neither change nor be exceeded.
/// `variable` is true for real video, whose encoder may cut a later segment late.
std::uint32_t choose_target_duration_s(const model::catalogue& choices, millis first_duration_ms,
                                       bool variable);

std::uint32_t target_duration_s(const feed::match& match);

/// The longest of the last few segments, since one may have been cut short.
millis usual_segment_ms(const feed::match& match);

/// A segment's bit rate. A very short one is mostly its key frame, so it is spread over a second.
std::uint64_t bits_per_s(std::size_t bytes, millis duration_ms);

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

}  // namespace touchline::overlay
