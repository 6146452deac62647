// What an encoder's DASH manifest says about its files, in the terms of an HLS playlist.
#pragma once

#include <optional>

#include "media/hls_playlist.h"

namespace touchline::media {

struct dash_representation {
  track_listing listed;
  hls_playlist files;  // only the newest few segments; or the first, if the timeline has none
  std::string id;
};

/// Those of the last period, in order. Nothing if the text is not a manifest.
std::optional<std::vector<dash_representation>> read_manifest(std::string_view text);

/// What the SegmentList elements of a manifest use, in any of its periods.
struct segment_list_features {
  bool byte_ranges = false;
  bool start_number = false;  // other than 0
};
segment_list_features read_segment_lists(std::string_view text);

}  // namespace touchline::media
