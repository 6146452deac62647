// Group commit: edits gather in memory, and one flush serves all who wait for them. Log rows and other edits
// reach the disk in the order in which they were given.
//
// Records go to a log of whole batches, so a round costs the disk one row and not one a session. If the disk
// fails or falls far behind, log rows are dropped and the log has a *gap*: it reports no flush until its
// owner has saved the partitions that those rows changed. Other edits are retried, in order.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "store/disk.h"
#include "util/scheduler.h"

namespace touchline::sessions {

class write_ahead_log {
 public:
  /// `on_damage` runs when the disk has lost some of what it held.
  write_ahead_log(util::scheduler& clock, store::disk& disk, std::function<void()> on_damage);

  void log(std::string key, std::string value);
  void edit(store::edit change);

  /// Runs once all that has been given so far is on the disk, perhaps at once. Never runs if that fails.
  void when_flushed(bool urgent, std::function<void()> done);
  [[nodiscard]] bool flushed() const { return !has_gap() && idle(); }
  /// No edit waits or is being written.
  [[nodiscard]] bool idle() const { return !writing_ && next_.in_order.empty(); }
  [[nodiscard]] bool has_waiting_rows() const { return next_.in_order.size() > next_.edits.size(); }
  /// These two leave out log rows.
  [[nodiscard]] bool has_edits() const { return !next_.edits.empty() || !current_.edits.empty(); }
  [[nodiscard]] std::size_t backlog_bytes() const { return next_.edit_bytes + current_.edit_bytes; }

  void open_gap();
  [[nodiscard]] bool has_gap() const { return closed_gaps_ != gaps_; }
  /// Note this before saving the partitions, and pass it to close_gaps() afterwards.
  [[nodiscard]] std::uint64_t gaps() const { return gaps_; }
  void close_gaps(std::uint64_t through);

  /// Logs and counts a failed operation, and handles damage. True if the outcome is good.
  bool check(const store::outcome& result);

 private:
  struct group_commit {
    std::vector<store::edit> in_order;  // log rows and other edits, until the disk is given them
    std::vector<store::edit> edits;     // a copy of the latter, in case of a gap
    std::vector<std::function<void()>> waiters;
    std::size_t edit_bytes = 0;
    std::size_t log_bytes = 0;
    bool urgent = false;
  };

  void schedule();
  void commit();
  void committed(const store::outcome& result);

  util::scheduler& clock_;
  store::disk& disk_;
  std::function<void()> on_damage_;
  group_commit next_;
  group_commit current_;
  bool writing_ = false;
  millis started_ms_ = 0;
  millis previous_started_ms_ = 0;
  millis not_before_ms_ = 0;
  int spaced_flushes_ = 0;  // so many more keep to `not_before_ms_` even if they are urgent
  millis due_ms_ = 0;
  std::uint64_t gaps_ = 0;
  std::uint64_t closed_gaps_ = 0;
  util::timer timer_;
};

}  // namespace touchline::sessions
