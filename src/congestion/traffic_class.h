// How a response counts in the send window. All but `other` are segments, and have waited for it.
#pragma once

#include <cstdint>

namespace touchline::congestion {

enum class traffic_class : std::uint8_t {
  /// It teaches nothing: anyone can ask for it, and a small one is acknowledged whenever its client pleases.
  other,
  video,
  /// Its download is not timed, as that is mostly round trips.
  sound,
  /// A segment's boxes, which say where its media is. Everyone gets one at once, so they can fill a link.
  /// That media counts the same when the CDN fetches it.
  pointer,
  /// It was sent in time that segments left spare, so it is no part of what viewers cost.
  spare,
};

}  // namespace touchline::congestion
