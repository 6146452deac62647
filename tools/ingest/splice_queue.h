// Carries a source's splices to the origins, in `emsg` boxes. Each goes with the segment in which it falls,
// or the first to start after it is known, and with the next too, in case a takeover loses that one.
#pragma once

#include "media/scte35.h"

namespace touchline::ingest {

/// Times are on the source's timeline.
class splice_queue {
 public:
  /// Their times are from `picture_ms`.
  void add(const std::vector<media::splice>& splices, millis picture_ms);

  struct segment_times {
    millis zero_ms = 0;  // of the output's timestamps
    millis start_ms = 0;
    millis end_ms = 0;
  };
  std::string take_boxes(const segment_times& segment);

 private:
  std::vector<media::splice> pending_;
};

}  // namespace touchline::ingest
