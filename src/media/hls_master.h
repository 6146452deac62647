// The tracks that an encoder's own master playlist lists.
#pragma once

#include <string>
#include <vector>

#include "media/track_listing.h"

namespace touchline::media {

struct hls_rendition {
  std::string uri;
  track_listing listed;
};

/// Its variants and their alternatives in order, once each, and then any playlists of I-frames or images.
std::vector<hls_rendition> read_renditions(const std::vector<std::string_view>& lines);

model::track read_media_tag(std::string_view tag);

/// Whether EXT-X-MEDIA has each of them.
bool are_media_attributes(std::string_view attributes);
/// Those of an EXT-X-MEDIA tag, such as `LANGUAGE="en",FORCED=YES`.
model::track read_subtitle_attributes(std::string_view attributes);

}  // namespace touchline::media
