// When each moment of the media timeline reached this host. No frame arrives before it was filmed, so the
// packet that came soonest gives the best bound, however long the decoder and the encoder then take.
//
// A live input first lies unread while ffmpeg probes it. Until that backlog has been worked off and packets
// come at the pace at which they play, the clock assumes the longest backlog that there can be.
#pragma once

#include <optional>
#include <string_view>

#include "util/types.h"

namespace touchline::ingest {

class capture_clock {
 public:
  explicit capture_clock(millis max_backlog_ms) : max_backlog_ms_(max_backlog_ms) {}

  /// Takes each line of ffmpeg's framecrc output as it comes. Times are monotonic.
  void observe(std::string_view line, millis now_ms);
  /// Nothing before the first packet.
  [[nodiscard]] std::optional<millis> arrival_ms(millis media_ms) const;

 private:
  struct packet {
    double media_ms = 0;
    double offset_ms = 0;  // arrival less media time
  };

  void observe(packet next, millis now_ms);

  millis max_backlog_ms_;
  double tick_ms_ = 0;
  std::optional<packet> checkpoint_;  // a recent one, to judge the pace by
  bool caught_up_ = false;
  double first_offset_ms_ = 0;
  double min_offset_ms_ = 0;
  millis observed_ms_ = 0;
};

}  // namespace touchline::ingest
