// Keeps this origin's disk and the bucket in line with the matches' heads, and says how far they are from it.
#pragma once

#include "origin/archive/index_rebuilder.h"
#include "origin/archive/shelf_repair.h"

namespace touchline::origin {

class archive_repair {
 public:
  archive_repair(const archive_context& context, archive_store& store, index_writer& indexes);

  /// Those that belong on this disk, and have not been read back whole, bar any files that are lost.
  [[nodiscard]] std::size_t missing_pages() const;
  /// Since the start, there has been a time when the disk had every file that could be had.
  [[nodiscard]] bool has_caught_up() const;
  /// For the status.
  [[nodiscard]] const std::vector<std::string>& problems() const { return problems_; }

 private:
  void take_stock();

  const archive_context& context_;
  shelf_repair disk_;
  std::optional<shelf_repair> bucket_;
  index_rebuilder rebuilder_;
  mutable bool caught_up_ = false;
  std::vector<std::string> problems_;
  util::timer timer_;
  prometheus::Gauge& missing_pages_ = util::gauge(
      "touchline_archive_missing_pages", "Archived pages that this origin has yet to check or fetch");
  prometheus::Gauge& lost_pages_ =
      util::gauge("touchline_archive_lost_pages",
                  "Archived pages with a file that is on no origin's disk and not in the bucket");
};

}  // namespace touchline::origin
