// Notes the goals that a match reaches after its end, when no seal is left to do so (packages/met_goals.h).
#pragma once

#include "origin/ingest/queue/publish_queue.h"
#include "origin/metadata/metadata_cache.h"
#include "sessions/totals/billable_totals.h"

namespace touchline::origin {

class replay_goals {
 public:
  replay_goals(util::scheduler& clock, const metadata_cache& matches, publish_queue& requests,
               sessions::billable_totals& impressions);

 private:
  void check_matches();

  const metadata_cache& matches_;
  publish_queue& requests_;
  sessions::billable_totals& impressions_;
  bool storing_ = false;  // one head at a time
  util::timer timer_;
};

}  // namespace touchline::origin
