// Closes open segments whose encoder has gone. Every origin does this, so it does not matter which of them
// was taking the upload, or whether that one is alive.
#pragma once

#include <map>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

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
