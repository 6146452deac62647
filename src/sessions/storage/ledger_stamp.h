// Shows whether an edge's disk has been rolled back, which nothing on that disk can.
//
// Each commit of records raises the disk's *stamp*. The edge reports the stamp that it has flushed, and the
// origins remember the highest. After a start it reports none until an origin has given that back. A disk
// with a lower one is treated as emptied, so a shard that has too few others reports a loss.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "sessions/storage/disk_keys.h"
#include "sessions/storage/write_ahead_log.h"

namespace touchline::sessions {

class ledger_stamp {
 public:
  explicit ledger_stamp(write_ahead_log& wal) : wal_(wal) {}

  /// Gives the row to store again.
  store::edit load(std::uint64_t stored) {
    loaded_ = loaded_.value_or(stored);
    newest_ = std::max(newest_, stored);
    return {store::edit::action::put, disk_keys::make(disk_keys::opened), value()};
  }

  /// Not before the comparison, or a second start could hide a rollback.
  void raise() {
    if (!compared_) {
      return;
    }
    ++newest_;
    wal_.log(disk_keys::make(disk_keys::opened), value());
    wal_.when_flushed(false, [this, stamp = newest_] { flushed_ = std::max(flushed_, stamp); });
  }

  /// True if the answer shows a rollback. The first may be from an origin that had missed the lost writes. A
  /// disk of 0.6.0 has no stamp to compare.
  bool compare(std::uint64_t witnessed) {
    const bool rolled_back = loaded_ > 0 && witnessed > newest_;
    const bool is_first = !std::exchange(compared_, true);
    if (is_first || witnessed > newest_) {
      newest_ = std::max(newest_, witnessed);
      raise();
    }
    return rolled_back;
  }

  [[nodiscard]] bool awaits_origins() const { return !compared_ && loaded_ != 0; }
  [[nodiscard]] std::uint64_t to_report() const { return compared_ ? flushed_ : 0; }

 private:
  [[nodiscard]] std::string value() const { return disk_keys::make(disk_keys::opened, newest_); }

  write_ahead_log& wal_;
  std::optional<std::uint64_t> loaded_;
  std::uint64_t newest_ = 0;
  std::uint64_t flushed_ = 0;
  bool compared_ = false;
};

}  // namespace touchline::sessions
