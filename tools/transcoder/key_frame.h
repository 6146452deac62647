// MPEG-TS has no index, so a seek in it goes by timestamp alone, and may end at a picture that cannot be
// decoded. The key frame that it needs is found by reading.
#pragma once

#include "transcoder/av.h"

namespace touchline::ingest {

/// The decoding time of the picture's last key frame that is shown by `time_us`, or `time_us` if there is
/// none in the minute before. It moves the input's position.
std::int64_t key_frame_before_us(AVFormatContext& context, const AVStream& picture, std::int64_t time_us);

}  // namespace touchline::ingest
