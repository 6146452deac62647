// Closes open segments whose encoder has gone. Every origin does this, so it does not matter which of them
// was taking the upload, or whether that one is alive.
#pragma once

#include <map>

#include "origin/ingest/publish_queue.h"

namespace touchline::origin {

/// How long after its newest part a segment closes short. Lateness runs from that part, and viewers must have
/// the segment within 2 s of it.
constexpr millis abandoned_after_ms = 1700;

class abandonment_monitor {
 public:
  explicit abandonment_monitor(publish_queue& requests);

 private:
  struct progress {
    segment_number number = 0;
    int parts = 0;
    millis since_ms = 0;  // on the clock that leaves out stalls
    bool closing = false;
  };

  void check_all();
  void check(const video_head& head, progress& seen);

  publish_queue& requests_;
  std::map<match_id, progress> open_;
  util::timer next_check_;
};

}  // namespace touchline::origin
