// Adds each page to the archive as soon as its last segment is sealed. A page is safe once a majority of the
// origins have flushed it, as its segments were, or, if their disks are full, once the bucket has it. Only
// then does the match's head name it, which lets those segments leave the live store (seal_draft.h).
#pragma once

#include "origin/archive/bucket_mover.h"
#include "util/gauge_family.h"

namespace touchline::origin {

class archiver {
 public:
  archiver(const archive_context& context, archive_store& store, index_writer& indexes);

  [[nodiscard]] std::string lasting_error() const { return turns_.lasting_error(); }

 private:
  void check_matches();
  void add_page(const match_metadata& match, segment_number first);
  void store_page(const video_head& head, const archive::index& before, const archive::page& seals);

  const archive_context& context_;
  archive_store& store_;
  index_writer& indexes_;
  match_turns turns_;
  match_turns uploads_;  // which take longer
  util::timer timer_;
  util::gauge_family waiting_{"touchline_archive_waiting_segments",
                              "Segments that a match has yet to archive"};
};

}  // namespace touchline::origin
