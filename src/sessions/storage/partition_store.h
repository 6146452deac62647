// A keeper's books, in memory and on disk.
//
// What a book learns is logged at once. From time to time the changed books are saved whole, one after
// another between bursts, and the log before them is erased. Merges are idempotent, so it does not matter how
// far a snapshot overlaps the log. A book that nobody has used lately is *closed*: only its summary stays in
// memory, and whoever needs more asks again once it has been read back.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "model/types.h"
#include "sessions/session_context.h"
#include "sessions/storage/disk_image.h"
#include "sessions/storage/partition.h"
#include "sessions/storage/write_ahead_log.h"

namespace touchline::sessions {

using summaries = std::map<match_id, wire::summary>;

class partition_store {
 public:
  /// `on_loaded` runs when the disk has been read, and `on_forgotten` when it has lost something, after
  /// which it is read again.
  partition_store(util::scheduler& clock, store::disk& disk, storage_limits limits,
                  std::function<void()> on_loaded, std::function<void()> on_forgotten);

  [[nodiscard]] bool loaded() const { return loaded_; }
  write_ahead_log& writes() { return journal_; }

  /// Null while the book is being read back. An unknown book is empty.
  const partition* open(const book_name& name);
  /// As book::merge. False, with nothing done, while the book is being read back.
  bool merge(const book_name& name, std::string_view records, wire::answer* answer = nullptr);
  /// Viewers are using the book.
  void keep_open(const book_name& name);
  [[nodiscard]] summaries describe(shard_id shard) const;

  [[nodiscard]] const std::map<shard_id, cluster::shard_entry>& entries() const { return entries_; }
  void save_entry(shard_id shard, const cluster::shard_entry& entry);
  void discard(shard_id shard);

  /// Takes one short step of saving and closing books. Call it several times a second.
  void tidy();

 private:
  struct volume {
    std::unique_ptr<partition> contents;  // null while closed
    wire::summary closed_summary;
    bool unsaved = false;
    bool reading = false;
    std::size_t saved_bytes = 0;
    millis needed_until_ms = 0;
  };
  struct checkpoint {
    std::uint64_t log_serial = 0;
    std::uint64_t gaps = 0;
    std::vector<book_name> remaining;
    bool log_erased = false;
  };

  void load();
  void restore(disk_image image);
  void read_back(const book_name& name);
  void forget();

  [[nodiscard]] bool checkpoint_due() const;
  void continue_checkpoint();
  void save(const book_name& name, volume& changed);
  void close_unused();

  util::scheduler& clock_;
  store::disk& disk_;
  storage_limits limits_;
  std::function<void()> on_loaded_;
  std::function<void()> on_forgotten_;
  write_ahead_log journal_;
  std::map<book_name, volume> volumes_;
  std::map<shard_id, cluster::shard_entry> entries_;
  bool loaded_ = false;
  std::uint64_t life_ = 0;  // changes when the disk forgets, so that older reads are ignored
  std::uint64_t log_serial_ = 0;
  std::size_t log_bytes_ = 0;
  std::optional<checkpoint> checkpoint_;
  util::timer retry_timer_;
};

}  // namespace touchline::sessions
