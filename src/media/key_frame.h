// The frame that a segment of video starts with.
#pragma once

#include <string>
#include <string_view>

namespace touchline::media {

/// A segment of that frame alone, which lasts as long as the whole did, and is as encrypted. Throws
/// `unsupported`.
std::string key_frame_of(std::string_view segment);

/// Whether it is H.264 with its parameter sets, so that a decoder can take it with another rendition's init.
bool repeats_parameter_sets(std::string_view segment);

}  // namespace touchline::media
