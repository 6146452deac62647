// Work on a match's archive that any origin may do. They take their turns a while apart, so that usually only
// one does it. One that succeeds goes straight on through a backlog.
#pragma once

#include "origin/archive/archive_store.h"

namespace touchline::origin {

class match_turns {
 public:
  /// `failure` is what the log says when a try fails.
  match_turns(const archive_context& context, millis turn_ms, const char* failure)
      : context_(context), turn_ms_(turn_ms), failure_(failure) {}

  /// Whether this origin should begin on that page now. If so, it must call end().
  [[nodiscard]] bool try_begin(match_id match, page_number page);
  void end(const model::match_info& match, const std::string& error);
  /// No page is waiting.
  void rest(match_id match);

  /// The last error of a match whose tries have been failing for a while. Empty if there is none.
  [[nodiscard]] std::string lasting_error() const;

 private:
  struct turn {
    std::optional<page_number> page;  // nothing after a success
    millis due_ms = 0;
    bool busy = false;
    int failures = 0;
    std::string error;
  };

  const archive_context& context_;
  millis turn_ms_;
  const char* failure_;
  std::map<match_id, turn> turns_;
  prometheus::Counter& failures_ =
      util::counter("touchline_archive_write_failures_total", "Tries to archive a page that failed");
};

}  // namespace touchline::origin
