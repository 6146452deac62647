// What an operator is told of a match's encoders. It comes from the stored head, so every origin says the
// same.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/types.h"
#include "origin/records.pb.h"

namespace touchline::origin {

struct encoder_status {
  bool present = false;  // an encoder has sent segments under hls/
  /// How much later than at their quickest the latest segments came. Events are shown up to this much late.
  millis lag_ms = 0;
  millis delay_ms = 0;
  std::uint32_t standby_encoders = 0;
  std::uint32_t waiting_segments = 0;
  std::uint32_t discontinuities = 0;
  std::vector<std::string> left_out;  // what encoders have had and viewers do not get, oldest first
};

encoder_status encoder_status_of(const video_head& head);

}  // namespace touchline::origin
