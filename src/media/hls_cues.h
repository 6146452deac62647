// The tags with which a media playlist marks ad breaks: EXT-X-CUE-OUT, -CUE-OUT-CONT and -CUE-IN;
// EXT-X-DATERANGE with an SCTE35- attribute; and EXT-X-SCTE35, EXT-OATCLS-SCTE35 and
// EXT-X-SPLICEPOINT-SCTE35.
#pragma once

#include <span>

#include "media/scte35.h"

namespace touchline::media {

/// Times are from the start of the playlist's first segment.
struct hls_cues {
  struct tagged_splice {
    splice what;
    millis tag_ms = 0;  // where its tag stands
  };

  std::vector<tagged_splice> splices;
  std::vector<millis> segment_ends_ms;
};

hls_cues read_cue_tags(std::span<const std::string_view> lines, std::set<std::string>& left_out);

}  // namespace touchline::media
