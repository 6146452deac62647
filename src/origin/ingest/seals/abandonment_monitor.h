// Closes open segments whose encoder has gone. Every origin does this, so it does not matter which of them
// was taking the upload, or whether that one is alive.
//
// An encoder whose upload is still connected has not gone: its source has stalled. The origin that has the
// upload renews the segment before the others would close it, until the encoder has been silent for too long.
#pragma once

#include <map>

#include "origin/ingest/queue/publish_queue.h"
#include "origin/ingest/seals/closing.h"

namespace touchline::origin {

class abandonment_monitor {
 public:
  explicit abandonment_monitor(publish_queue& requests);

 private:
  struct progress {
    open_progress open;
    // On the clock that leaves out this origin's own stalls.
    millis part_ms = 0;
    millis part_or_renewal_ms = 0;
    bool writing = false;
  };

  void check_all();
  void check(const video_head& head, progress& seen);

  publish_queue& requests_;
  std::map<match_id, progress> open_;
  util::timer next_check_;
};

}  // namespace touchline::origin
