// The best that a stream of statements has said about each match. They may come from several makers and out
// of order, so a row is taken only if it counts at least as much as the one held: a total never falls.
#pragma once

#include <map>
#include <optional>

#include "ledger/ledger.pb.h"
#include "ledger/sessions.h"

namespace touchline::ledger {

class best_rows {
 public:
  /// No time later than `now_ms` is believed.
  void take(const wire::statement& statement, millis now_ms);

  [[nodiscard]] const std::map<match_id, totals>& rows() const { return rows_; }
  /// When the matches that have no row were known to have no impression; 0 before the first statement.
  [[nodiscard]] millis as_of_ms() const { return as_of_ms_; }
  /// Nothing if it is too old to be shown.
  [[nodiscard]] std::optional<totals> totals_of(match_id match, millis now_ms) const;

 private:
  std::map<match_id, totals> rows_;
  millis as_of_ms_ = 0;
};

}  // namespace touchline::ledger
