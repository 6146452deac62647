// Makes each match's totals final. Once they have settled, an origin takes the next bill number in the
// match's head by compare-and-set, writes that bill to the shards, and stores its totals in the head. Every
// node then serves those. If it takes too long, any origin takes a new number, and the earlier bill can never
// be stored.
#pragma once

#include <map>
#include <memory>

#include "origin/ingest/queue/publish_queue.h"
#include "origin/metadata/metadata_cache.h"
#include "sessions/origin_sessions.h"

namespace touchline::origin {

class totals_finalizer {
 public:
  totals_finalizer(util::scheduler& clock, const cluster::cluster_clock& time, const metadata_cache& matches,
                   publish_queue& requests, sessions::origin_sessions& sessions);

 private:
  /// The match's last bill to have been begun, by any origin.
  struct attempt {
    std::uint32_t number = 0;
    millis seen_ms = 0;
    std::shared_ptr<void> writer;  // if it is this origin's
    std::optional<sessions::totals> written;
  };

  void check_matches();
  void advance(const video_head& head, const sessions::totals& counted);
  void begin_bill(const model::match_info& match, std::uint32_t number);

  util::scheduler& clock_;
  const cluster::cluster_clock& time_;
  const metadata_cache& matches_;
  publish_queue& requests_;
  sessions::origin_sessions& sessions_;
  std::map<match_id, attempt> attempts_;
  bool storing_ = false;  // one head at a time
  util::timer timer_;
};

}  // namespace touchline::origin
