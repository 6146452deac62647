// CEA-608 captions in H.264 or HEVC video (ATSC A/53, part 4). They reach viewers inside the video, and a
// master playlist has only to name them.
#pragma once

#include <cstdint>
#include <string_view>

namespace touchline::media {

/// Bit 0 for CC1, up to bit 3 for CC4: the channels that have commands in these bytes.
std::uint32_t caption_channels(std::string_view segment);

}  // namespace touchline::media
