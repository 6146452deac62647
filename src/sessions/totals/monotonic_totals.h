// The best that a stream of statements has said about each match. They may come from several makers and out
// of order, so a row is taken only if it is as new as the one held and counts as much: neither ever falls.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "model/types.h"
#include "sessions/session_store.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

using sponsor_counts = google::protobuf::RepeatedField<std::uint64_t>;

std::uint64_t row_digest(match_id match, const sponsor_counts& by_sponsor);
void omit_row(wire::statement& from, match_id match, std::uint64_t digest);
/// Rows that have stopped changing take turns to be listed, for the sake of nodes that have restarted.
bool has_turn(std::size_t index, std::size_t of_rows, std::uint64_t statements_made);

class monotonic_totals {
 public:
  /// No time later than `now_ms` is believed. `on_change` hears of each row whose counts have changed.
  void take(
      const wire::statement& statement, millis now_ms,
      const std::function<void(match_id)>& on_change = [](match_id) {});

  /// Null if no impression is known of.
  [[nodiscard]] const std::vector<std::uint64_t>* counts_of(match_id match) const;
  /// These times are 0 until a statement has given them.
  [[nodiscard]] millis as_of_ms(match_id match) const;
  [[nodiscard]] match_id omitted_below() const { return omitted_below_; }
  /// Of the newest statement.
  [[nodiscard]] millis newest_ms() const { return newest_ms_; }
  /// Of the match, known or not, whose time is the oldest.
  [[nodiscard]] millis oldest_ms() const { return oldest_ms_; }
  /// Nothing if it is too old to be shown.
  [[nodiscard]] std::optional<totals> totals_of(match_id match, millis now_ms) const;

 private:
  struct held_row : totals {
    std::uint64_t digest = 0;
  };

  void take_omitted(const wire::statement& statement, millis now_ms);

  std::map<match_id, held_row> rows_;
  match_id omitted_below_ = 0;
  millis newest_ms_ = 0;
  millis verified_ms_ = 0;  // when the omitted rows were last found to be those held
  millis oldest_ms_ = 0;
};

}  // namespace touchline::sessions
