// What an encoder's own HLS playlist says about its files.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "media/hls_cues.h"
#include "media/hls_master.h"

namespace touchline::media {

struct hls_playlist {
  std::vector<hls_rendition> renditions;  // of a master playlist
  std::string init_uri;                   // of the last EXT-X-MAP
  std::vector<std::string> segment_uris;  // those that follow it
  bool ended = false;
  hls_cues cues;
  std::vector<std::string> key_tags;  // the attributes of each EXT-X-KEY that is in force at its end
  bool has_unusable_key = false;      // one that viewers' playlists could not repeat
  std::set<std::string> left_out;     // what it has that viewers' playlists will not, in our own words
  std::string left_out_as;            // if that goes for all of its segments
};

hls_playlist read_playlist(std::string_view text);

}  // namespace touchline::media
