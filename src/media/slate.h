// What a viewer who is blacked out gets in place of a media segment: the same boxes, samples and times, with
// a slate for the picture and silence for the sound. It needs no other initialisation segment, so a player
// goes on playing, and has the match back with the next real segment.
#pragma once

#include <string>
#include <string_view>

namespace touchline::media {

/// `segment` may be one part. Throws `unsupported` unless the video is progressive 8-bit H.264 or HEVC in
/// 4:2:0, and the sound AAC in mono, stereo or 5.1.
std::string slate_of(std::string_view init, std::string_view segment);

}  // namespace touchline::media
