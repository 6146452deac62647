// Where one viewer's video comes from, as its slot remembers it. cdn_overflow.h makes the choices.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>

#include "cluster/config/settings.h"
#include "model/impression.h"
#include "model/types.h"

namespace touchline::edge {

enum class video_source : std::uint8_t {
  edge,
  cdn,
  lowest,  // the edge, in the lowest rendition, since the CDN has failed
};

/// What a request says of its player.
enum class cdn_use : std::uint8_t {
  cannot,
  by_url,     // a stock player, which follows a redirect
  by_header,  // it sent `cdn=1`, and puts the edge's boxes in front of what Touchline-Video names
  failed,     // it sent `cdn=failed`
};

struct track_segment {
  segment_number number = 0;
  track_id track = 0;

  bool operator==(const track_segment&) const = default;
};

/// A CDN's place in the settings.
using cdn_index = std::uint8_t;
using cdn_set = std::bitset<cluster::max_cdns>;

struct cdn_pointer {
  track_segment to;
  cdn_index at = 0;
};

struct cdn_state {
  /// The last answer that pointed to a CDN.
  std::optional<cdn_pointer>& pointed(bool sound) { return sound ? sound_pointed : video_pointed; }

  video_source source = video_source::edge;
  bool decided = false;
  bool failed = false;        // by its last request for video
  millis stays_until_ms = 0;  // at the CDN
  std::optional<cdn_pointer> video_pointed;
  std::optional<cdn_pointer> sound_pointed;
  std::optional<impression> uncounted;  // in that video, until the player goes on to the next segment
  cdn_set avoided;                      // they have failed it
  millis avoids_until_ms = 0;
};

}  // namespace touchline::edge
