// Shows whether an edge's disk has been rolled back, which nothing on that disk can.
//
// Each commit of records raises the disk's *stamp*. The edge reports the stamp that it has flushed, and the
// origins remember the highest. After a start it reports none until an origin has given that back. A disk
// with a lower one is treated as emptied, so a shard that has too few others reports a loss.
//
// That origin may have missed the lost writes, and new commits must not then reuse their stamps. So each
// start skips to the time in microseconds, which leaves a *gap*. An origin that remembers a stamp in a gap
// has seen writes that this disk never had. A wrong clock can only leave the gap too small.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sessions/storage/write_ahead_log.h"
#include "util/types.h"

namespace touchline::sessions {

struct stamp_gap {
  std::uint64_t after = 0;
  std::uint64_t before = 0;

  [[nodiscard]] bool holds(std::uint64_t stamp) const { return after < stamp && stamp < before; }
};

class ledger_stamp {
 public:
  explicit ledger_stamp(write_ahead_log& wal) : wal_(wal) {}

  /// Takes the row's value, and gives the row to store again.
  store::edit load(std::string_view stored);
  /// Does nothing before the comparison, or a second start could hide a rollback.
  void raise();
  /// True if the answer shows a rollback. A disk of 0.6.0 has no stamp to compare.
  bool compare(std::uint64_t witnessed, millis wall_ms);

  [[nodiscard]] bool awaits_origins() const { return !compared_ && loaded_ != 0; }
  [[nodiscard]] std::uint64_t to_report() const { return compared_ ? flushed_ : 0; }
  [[nodiscard]] const std::vector<stamp_gap>& gaps_to_report() const { return flushed_gaps_; }

 private:
  [[nodiscard]] std::string value() const;

  write_ahead_log& wal_;
  std::optional<std::uint64_t> loaded_;
  std::uint64_t newest_ = 0;
  std::uint64_t flushed_ = 0;
  std::vector<stamp_gap> gaps_;  // of the latest starts, oldest first
  std::vector<stamp_gap> flushed_gaps_;
  bool compared_ = false;
};

}  // namespace touchline::sessions
