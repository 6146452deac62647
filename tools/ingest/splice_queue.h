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

  /// Time of the source that the timeline leaves out.
  struct outage {
    millis at_ms = 0;
    millis length_ms = 0;
  };
  /// What was cued for later comes that much sooner, and so does the end of a running break.
  void skip(outage lost);
  [[nodiscard]] bool is_full() const { return pending_.size() >= media::max_pending_splices; }

  struct segment_times {
    millis zero_ms = 0;  // of the output's timestamps
    millis start_ms = 0;
    millis end_ms = 0;
  };
  std::string take_boxes(const segment_times& segment);

 private:
  std::vector<media::splice> pending_;
  std::vector<media::splice> running_;  // starts that have been sent, until their stated ends
};

}  // namespace touchline::ingest
