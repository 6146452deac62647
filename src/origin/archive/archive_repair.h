// Brings this origin's archive in line with the matches' heads. It fetches the pages that its disk lacks, as
// after a wipe or on a new machine, and deletes what has been trimmed or deleted. It does one thing at a
// time.
#pragma once

#include "origin/archive/archive_store.h"

namespace touchline::origin {

class archive_repair {
 public:
  archive_repair(const archive_context& context, archive_store& store);

  /// Those that are not known to be whole on this disk, or in the bucket.
  [[nodiscard]] std::size_t missing_pages() const;

 private:
  struct progress {
    page_number whole_before = 0;
    page_number erased_before = 0;
    millis retry_ms = 0;
  };
  using next_step = std::function<void(const std::string& error)>;

  [[nodiscard]] std::size_t missing_pages(const video_head& head) const;
  void step();
  void check_page(const video_head& head, const archive::index& index, const next_step& done);
  void erase_before(match_id match, page_number first_kept, const next_step& done);

  const archive_context& context_;
  archive_store& store_;
  std::map<match_id, progress> progress_;
  util::timer timer_;
  prometheus::Gauge& missing_pages_ = util::gauge(
      "touchline_archive_missing_pages", "Archived pages that this origin has yet to check or fetch");
};

}  // namespace touchline::origin
