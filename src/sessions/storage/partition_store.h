// A replica's partitions, in memory and on disk.
//
// What a partition learns is logged at once. From time to time the changed partitions are saved whole, one
// after another, and the log before them is erased. Merges are idempotent, so it does not matter how far a
// snapshot overlaps the log. A partition that nobody has used lately is *closed*: only its summary stays in
// memory, and whoever needs more asks again once it has been read back.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "model/types.h"
#include "sessions/session_context.h"
#include "sessions/storage/disk_image.h"
#include "sessions/storage/ledger_stamp.h"
#include "sessions/storage/partition.h"
#include "sessions/storage/write_ahead_log.h"

namespace touchline::sessions {

using summaries = std::map<match_id, wire::summary>;

class partition_store {
 public:
  /// `on_loaded` runs when the disk has been read, and `on_damage` when it has lost something, after
  /// which it is read again.
  partition_store(util::scheduler& clock, store::disk& disk, storage_limits limits,
                  std::function<void()> on_loaded, std::function<void()> on_damage);

  [[nodiscard]] bool loaded() const { return loaded_; }
  write_ahead_log& wal() { return wal_; }
  [[nodiscard]] const write_ahead_log& wal() const { return wal_; }
  ledger_stamp& stamp() { return stamp_; }
  /// The disk may yet prove to have been rolled back. Origins that stay silent are not waited for.
  [[nodiscard]] bool in_doubt() const { return stamp_.awaits_origins() && clock_.now_ms() < doubt_ends_ms_; }

  /// Null while the partition is being read back. An unknown partition is empty.
  const partition* open(const partition_id& name);
  /// As partition::merge. False, with nothing done, while the partition is being read back.
  bool merge(const partition_id& name, std::string_view records, const merge_options& options = {});
  /// For a partition that is being read back. `ready` may never run: if that fails, or if too many wait.
  void when_open(const partition_id& name, std::function<void()> ready);
  /// Viewers are using the partition.
  void keep_open(const partition_id& name);
  [[nodiscard]] summaries describe(shard_id shard) const;

  [[nodiscard]] const std::map<shard_id, cluster::shard_entry>& entries() const { return entries_; }
  void save_entry(shard_id shard, const cluster::shard_entry& entry);
  /// Whether this may lack writes of the shard, from before the disk came, or was damaged or rolled back.
  [[nodiscard]] bool emptied(shard_id shard) const {
    return emptied_.contains(shard) && !salvaged_.contains(shard);
  }
  /// What a restart would find, which knows nothing of what this process has salvaged.
  [[nodiscard]] bool disk_says_emptied(shard_id shard) const { return emptied_.contains(shard); }
  /// As in model/emptied_mark.h. 0 if the shard has none.
  [[nodiscard]] std::uint64_t emptied_mark(shard_id shard) const;
  void set_emptied(shard_id shard);
  /// The shard has been recovered. `done` runs once the disk holds it and no longer says that it is emptied,
  /// or never if the disk fails.
  void flush_recovered(shard_id shard, std::function<void()> done);
  void discard(shard_id shard);
  /// Erases the match from every shard, and ignores its records from now on.
  void erase_match(match_id match);

 private:
  struct cached_partition {
    std::unique_ptr<partition> contents;  // null while closed
    wire::summary closed_summary;
    bool unsaved = false;
    bool reading = false;
    std::size_t saved_bytes = 0;
    millis needed_until_ms = 0;
    millis quiet_from_ms = 0;
    std::vector<std::function<void()>> waiters;  // while it is being read back

    [[nodiscard]] wire::summary summary() const { return contents ? contents->summary() : closed_summary; }
  };
  struct checkpoint {
    std::uint64_t log_serial = 0;
    std::uint64_t gaps = 0;
    std::vector<partition_id> remaining;
    bool log_erased = false;
  };

  void load();
  void drop_erased();
  void restore(disk_image image);
  void read_back(const partition_id& name);
  void handle_damage();
  void check_salvage();

  /// Takes one short step of saving and closing partitions.
  void compact();
  [[nodiscard]] bool checkpoint_due() const;
  void continue_checkpoint();
  void save(const partition_id& name, cached_partition& changed);
  void close_unused();

  util::scheduler& clock_;
  store::disk& disk_;
  storage_limits limits_;
  std::function<void()> on_loaded_;
  std::function<void()> on_damage_;
  write_ahead_log wal_;
  ledger_stamp stamp_{wal_};
  millis doubt_ends_ms_ = 0;
  std::map<partition_id, cached_partition> cache_;
  std::map<shard_id, cluster::shard_entry> entries_;
  std::set<shard_id> emptied_;   // as the disk says
  std::set<shard_id> salvaged_;  // of those, the ones of which damage took nothing that is not in memory
  std::set<shard_id> intact_before_damage_;                     // until the disk has been read again
  std::map<partition_id, std::uint64_t> closed_before_damage_;  // likewise, with their digests
  std::set<match_id> erased_;
  bool log_holds_erased_ = false;
  bool loaded_ = false;
  std::uint64_t generation_ = 0;  // changes when the disk forgets, so that older reads are ignored
  std::uint64_t log_serial_ = 0;
  std::size_t log_bytes_ = 0;
  std::optional<checkpoint> checkpoint_;
  util::timer retry_timer_;
  util::timer compaction_timer_;
};

}  // namespace touchline::sessions
