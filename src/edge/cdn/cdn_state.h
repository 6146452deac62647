// Where one viewer's video comes from, as its slot remembers it. cdn_overflow.h makes the choices.
#pragma once

#include <cstdint>
#include <optional>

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

struct cdn_state {
  /// The last request that got a redirect to the CDN.
  std::optional<track_segment>& redirected(bool sound) { return sound ? sound_redirected : video_redirected; }

  video_source source = video_source::edge;
  bool decided = false;
  millis stays_until_ms = 0;  // at the CDN
  std::optional<track_segment> video_redirected;
  std::optional<track_segment> sound_redirected;
};

}  // namespace touchline::edge
