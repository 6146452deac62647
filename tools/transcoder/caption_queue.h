// Carries CEA-608 and CEA-708 captions from the decoded pictures to the encoded ones. Their bytes are a
// stream of commands, so each must go out once and in order, though pictures are dropped, repeated and woven
// together.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <string>

#include "transcoder/av.h"

namespace touchline::ingest {

class caption_queue {
 public:
  /// Removes the picture's captions, and keeps them.
  void take_from(AVFrame& picture);
  /// The cc_data for a frame that is shown until then.
  std::string due_before(std::int64_t time_us);

 private:
  struct construct {
    std::int64_t time_us = 0;
    std::array<char, 3> bytes{};
  };

  std::deque<construct> waiting_;
};

}  // namespace touchline::ingest
