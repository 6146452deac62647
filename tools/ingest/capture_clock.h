// When each moment of the media timeline reached this host. No frame arrives before it was filmed, so the
// packet that came soonest gives the best bound, however long the decoder and the encoder then take.
#pragma once

#include <optional>
#include <string_view>

#include "util/types.h"

namespace touchline::ingest {

class capture_clock {
 public:
  /// Takes each line of ffmpeg's framecrc output as it comes. Times are monotonic.
  void observe(std::string_view line, millis now_ms);
  /// Nothing before the first packet.
  [[nodiscard]] std::optional<millis> arrival_ms(millis media_ms) const;

 private:
  double tick_ms_ = 0;
  std::optional<double> offset_ms_;  // arrival less media time
  millis observed_ms_ = 0;
};

}  // namespace touchline::ingest
