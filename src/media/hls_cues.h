// The tags with which a media playlist marks ad breaks: EXT-X-CUE-OUT, -CUE-OUT-CONT and -CUE-IN;
// EXT-X-DATERANGE with an SCTE35- attribute; and EXT-X-SCTE35, EXT-OATCLS-SCTE35 and
// EXT-X-SPLICEPOINT-SCTE35.
#pragma once

#include <algorithm>
#include <span>

#include "media/scte35.h"

namespace touchline::media {

/// Times are from the start of the playlist's first segment.
struct hls_cues {
  std::vector<splice> splices;  // each was announced where its tag stands
  std::vector<millis> segment_ends_ms;
};

/// The later of its time and its tag's place.
inline millis listed_until_ms(const splice& one) {
  return one.time_ms() - std::min<millis>(one.notice_ms(), 0);
}

hls_cues read_cue_tags(std::span<const std::string_view> lines, std::set<std::string>& left_out);

}  // namespace touchline::media
