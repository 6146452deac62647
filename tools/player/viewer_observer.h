// All that happens to a viewer, for whoever shows it or checks it. Times are Unix ms by the local clock.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/types.h"
#include "player/viewer_segment.h"

namespace touchline::player {

/// A 200 to a segment request. Its views are valid during the call only.
struct delivery {
  segment_number number = 0;  // the one asked for
  std::string_view origin;
  millis asked_ms = 0;  // when the player first wanted it, or stopped stalling
  millis sent_ms = 0;   // when the request that got it left
  millis received_ms = 0;
  std::optional<millis> arrived_ms;  // Touchline-Arrived, by the node's clock
  std::optional<segment_parts> parts;
  std::optional<viewer_box> box;
};

/// The segments that a media playlist lists.
struct playlist_span {
  segment_number first = 0;
  segment_number end = 0;  // one past the last
  bool ended = false;
};

class viewer_observer {
 public:
  virtual ~viewer_observer() = default;

  /// The origin (http://host:port) at which to make this attempt to join, counted from 0.
  virtual std::string door(unsigned attempt) = 0;
  virtual void joined(std::string_view session, std::string_view origin, segment_number next) = 0;
  /// `status` is 0 if there was no answer. The viewer tries again, unless it is a 4xx.
  virtual void join_failed(int status, std::string_view detail) = 0;
  virtual void delivered(const delivery& answer) = 0;
  /// Any other outcome of a request for a segment or a playlist. After a 410 the viewer asks no more.
  virtual void undelivered(segment_number number, int status, std::string_view origin) = 0;

  virtual void listed(const playlist_span& /*span*/, millis /*sent_ms*/, std::string_view /*origin*/) {}
  /// A receipt is leaving for the first time. Numbers rise.
  virtual void acknowledged(segment_number /*number*/, std::string_view /*sponsor*/) {}
  /// Once for each acknowledged number.
  virtual void confirmed(segment_number /*number*/) {}
  /// A node confirmed a number that this viewer never acknowledged.
  virtual void confirmed_unasked(segment_number /*number*/) {}
};

}  // namespace touchline::player
