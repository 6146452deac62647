// Shows whether an edge's disk has been rolled back, which nothing on that disk can.
//
// Each commit of records raises the disk's *stamp*. The edge reports the stamp that it has flushed, and the
// origins remember the highest. After a start it reports none until an origin has given that back. A disk
// with a lower one is treated as emptied, so a shard that has too few others reports a loss.
//
// That origin may have missed the lost writes, and new commits must not then reuse their stamps. So each
// start skips to the time in microseconds, which leaves a *gap*. An origin that remembers a stamp in a gap
// has seen writes that this disk never had. The disk keeps every gap, and an origin keeps the stamp of an
// earlier process, and gives it back, until the edge reports that it has *checked* it.
//
// The disk also keeps the last start at which it was *relied on*: a replica recovered by its word, because
// too few counted. If it had gone back before then, the others cannot make up for it, since they took that
// word.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sessions/storage/write_ahead_log.h"
#include "util/types.h"

namespace touchline::sessions {

class ledger_stamp {
 public:
  explicit ledger_stamp(write_ahead_log& wal) : wal_(wal) {}

  /// Takes the values of its two rows, and gives the rows to store again.
  std::vector<store::edit> load(std::string_view stamp_row, std::string_view gaps_row);
  /// Does nothing before the comparison, or a second start could hide a rollback.
  void raise();
  /// True if the answer shows a rollback. A disk of 0.6.0 has no stamp to compare.
  bool compare(std::uint64_t witnessed, millis wall_ms);

  void note_relied_on();
  /// For a stamp that the disk never had. Ask before `compare`, which drops the gaps.
  [[nodiscard]] bool was_relied_on_without(std::uint64_t witnessed) const;

  [[nodiscard]] bool awaits_origins() const { return !compared_ && loaded_ != 0; }
  [[nodiscard]] std::uint64_t to_report() const { return compared_ ? flushed_ : 0; }
  /// The stamps from this one on are this process's own, and need no check.
  [[nodiscard]] std::uint64_t first_own() const { return first_own_; }
  /// The latest few.
  [[nodiscard]] const std::vector<std::uint64_t>& checked() const { return checked_; }

 private:
  struct gap {
    std::uint64_t after = 0;
    std::uint64_t before = 0;
  };

  [[nodiscard]] const gap* gap_around(std::uint64_t stamp) const;
  void note_checked(std::uint64_t witnessed);
  [[nodiscard]] store::edit gaps_row() const;

  write_ahead_log& wal_;
  std::optional<std::uint64_t> loaded_;
  std::uint64_t started_from_ = 0;
  std::uint64_t relied_on_from_ = 0;  // stored as an empty gap
  std::uint64_t newest_ = 0;
  std::uint64_t flushed_ = 0;
  std::uint64_t first_own_ = 0;
  std::vector<gap> gaps_;
  std::vector<std::uint64_t> checked_;
  bool compared_ = false;
};

}  // namespace touchline::sessions
