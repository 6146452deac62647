// Makes each match's totals final. Once they have settled, the first origin to see it stores them in the
// match's head by compare-and-set. Every origin then serves those, whatever the shards come to hold.
#pragma once

#include "origin/ingest/publish_queue.h"
#include "origin/metadata/metadata_cache.h"
#include "sessions/origin_sessions.h"

namespace touchline::origin {

class totals_finalizer {
 public:
  totals_finalizer(util::scheduler& clock, const metadata_cache& matches, publish_queue& requests,
                   sessions::origin_sessions& sessions);

 private:
  void check_matches();

  const metadata_cache& matches_;
  publish_queue& requests_;
  sessions::origin_sessions& sessions_;
  bool storing_ = false;  // one match at a time
  util::timer timer_;
};

}  // namespace touchline::origin
