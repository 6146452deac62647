// Seals staged segments when their time comes. The origin that staged one does that; if it has not done so a
// moment later, any other does.
#pragma once

#include <map>
#include <set>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

class staged_sealer {
 public:
  explicit staged_sealer(publish_queue& requests);

 private:
  struct watched_match {
    std::uint64_t due_id = 0;
    millis due_since_ms = 0;
    bool sealing = false;
  };

  void on_change(match_id id);
  void check_all();
  void check(const match_metadata& match, watched_match& watched);

  publish_queue& requests_;
  std::map<match_id, watched_match> watched_;  // those with segments to seal
  std::set<std::pair<match_id, std::size_t>> logged_omissions_;
  util::timer next_check_;
};

}  // namespace touchline::origin
