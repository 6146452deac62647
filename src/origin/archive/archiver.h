// Adds each page to the archive as soon as its last segment is sealed. A page is safe once a majority of the
// origins have flushed it, as its segments were, or once the bucket has it. Only then does the match's head
// name it, which lets those segments leave the live store (seal_draft.h).
//
// Any origin may do it. They take their turns a while apart, and a compare-and-set settles a race.
#pragma once

#include "origin/archive/archive_store.h"
#include "origin/ingest/queue/publish_queue.h"
#include "util/gauge_family.h"

namespace touchline::origin {

class archiver {
 public:
  archiver(const archive_context& context, archive_store& store, publish_queue& requests);

 private:
  struct turn {
    segment_number first = 0;  // of the page that is waiting
    millis due_ms = 0;
  };

  void check_matches();
  [[nodiscard]] millis wait_for_turn_ms(match_id match) const;
  void add_page(const match_metadata& match, segment_number first);
  void secure(const blob& page, const blob& index, const archive_store::write_callback& done);
  void finish(const model::match_info& match, const std::string& error);

  const archive_context& context_;
  archive_store& store_;
  publish_queue& requests_;
  std::map<match_id, turn> turns_;
  std::set<match_id> busy_;
  util::timer timer_;
  prometheus::Counter& failures_ =
      util::counter("touchline_archive_write_failures_total", "Tries to archive a page that failed");
  util::gauge_family waiting_{"touchline_archive_waiting_segments",
                              "Segments that a match has yet to archive"};
};

}  // namespace touchline::origin
