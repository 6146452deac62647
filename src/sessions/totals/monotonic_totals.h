// The best that a stream of statements has said about each match. They may come from several senders and out
// of order, so a row is taken only if it is as new as the one held and counts as much: neither ever falls.
// A final row replaces any other, and is never replaced.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <optional>
#include <set>

#include "cluster/map.pb.h"
#include "model/types.h"
#include "sessions/session_store.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

std::uint64_t total_of(const auto& by_sponsor) {
  return std::accumulate(by_sponsor.begin(), by_sponsor.end(), std::uint64_t{0});
}

std::uint64_t row_digest(match_id match, const wire::row& row);
void omit_row(wire::statement& from, match_id match, std::uint64_t digest);
/// A statement lists a match, omits it, or says that it has no impression. Nothing if it omits it.
std::optional<std::uint64_t> stated_total(const wire::statement& statement, match_id match);
/// Rows that have stopped changing take turns to be listed, for the sake of nodes that have restarted.
bool has_turn(std::size_t index, std::size_t of_rows, std::uint64_t statements_made, millis period_ms);

/// Shared, since an origin keeps totals for each of thousands of shards.
using match_set = std::shared_ptr<const std::set<match_id>>;
match_set erased_matches(const cluster::cluster_map& map);

class monotonic_totals {
 public:
  struct held_row {
    std::vector<std::uint64_t> by_sponsor;
    millis as_of_ms = 0;
    millis taken_ms = 0;
    wire::row_state state = wire::counting;
    std::uint64_t digest = 0;
    std::optional<wire::final_bill> bill;
  };

  /// No time later than `now_ms` is believed. `on_change` hears of each row whose counts have changed.
  void take(
      const wire::statement& statement, millis now_ms,
      const std::function<void(match_id)>& on_change = [](match_id) {});
  /// The next row for the match is taken, whatever it counts.
  void forget(match_id match) { rows_.erase(match); }
  /// These matches have been deleted. They have no totals, and their rows are ignored from now on.
  void drop(match_set erased);
  [[nodiscard]] bool dropped(match_id match) const { return erased_ && erased_->contains(match); }

  [[nodiscard]] const std::map<match_id, held_row>& rows() const { return rows_; }
  /// Null if no impression is known of.
  [[nodiscard]] const std::vector<std::uint64_t>* counts_of(match_id match) const;
  [[nodiscard]] bool is_final(match_id match) const;
  /// These times are 0 until a statement has given them.
  [[nodiscard]] millis as_of_ms(match_id match) const;
  [[nodiscard]] match_id omitted_below() const { return omitted_below_; }
  /// Of the newest statement.
  [[nodiscard]] millis newest_ms() const { return newest_ms_; }
  /// When a statement last replaced an older one, or else the date of the first.
  [[nodiscard]] millis advanced_ms() const { return advanced_ms_; }
  /// Of the match, known or not, whose time is the oldest.
  [[nodiscard]] millis oldest_ms() const { return oldest_ms_; }
  /// Impressions from before any of these times lie in this many shards, whatever this node's map says.
  [[nodiscard]] std::uint32_t shard_count() const { return shard_count_; }
  /// Nothing if it is withdrawn, dropped, or too old to be shown.
  [[nodiscard]] std::optional<totals> totals_of(match_id match, millis now_ms) const;

 private:
  void date_unlisted(const wire::statement& statement, millis now_ms);

  std::map<match_id, held_row> rows_;
  match_set erased_;
  std::uint32_t shard_count_ = 0;
  match_id omitted_below_ = 0;
  millis advanced_ms_ = 0;
  millis newest_ms_ = 0;
  millis verified_ms_ = 0;  // when the omitted rows were last found to be those held
  millis oldest_ms_ = 0;
};

}  // namespace touchline::sessions
