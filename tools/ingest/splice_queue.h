// Carries a source's splices to the origins, in `emsg` boxes. Each goes with every segment from when it
// is known until the one after it, so that neither a restart nor a takeover loses it.
#pragma once

#include <set>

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
  std::string take_cancellations(const segment_times& segment);

  std::vector<media::splice> pending_;
  std::vector<media::splice> running_;    // starts that have been sent, until they end
  std::vector<media::splice> announced_;  // those that have been sent before their times
  std::set<std::uint32_t> cancelled_;     // events, since the last segment
};

}  // namespace touchline::ingest
