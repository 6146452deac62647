#include "sessions/storage/partition_store.h"

#include <algorithm>
#include <ranges>

#include "sessions/edge_metrics.h"
#include "sessions/model/emptied_mark.h"
#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

using action = store::edit::action;

constexpr millis load_retry_ms = 1000;
/// An edge that starts has normally heard from the origins within a second or two.
constexpr millis max_doubt_ms = 3000;
/// How long a partition stays open after a repair has needed it.
constexpr millis repair_hold_ms = 10'000;
constexpr millis compaction_step_ms = 100;
constexpr std::size_t max_open_waiters = 64;
constexpr std::size_t save_step_bytes = 256 << 10;

template <class Cache>
auto partitions_of(Cache& cache, shard_id shard) {
  return std::ranges::subrange(cache.lower_bound({shard, 0}), cache.upper_bound({shard, ~match_id{0}}));
}
/// Several repair rounds, by when the other replicas and the origins have had a change.
constexpr millis quiet_after_ms = 10'000;

/// What was refused stays out of the log, or a restart would take it.
std::string log_row(const partition& merged, std::string_view records, const merge_options& options) {
  const bool refused =
      options.from_viewers && (options.answer->deliveries_refused() || has_refusal(*options.answer));
  return refused ? merged.pack_named(records) : std::string(records);
}

}  // namespace

partition_store::partition_store(util::scheduler& clock, store::disk& disk, storage_limits limits,
                                 std::function<void()> on_loaded, std::function<void()> on_damage)
    : clock_(clock),
      disk_(disk),
      limits_(limits),
      on_loaded_(std::move(on_loaded)),
      on_damage_(std::move(on_damage)),
      wal_(clock, disk, [this] { handle_damage(); }),
      retry_timer_(clock),
      compaction_timer_(clock, util::priority::upkeep) {
  compaction_timer_.every(compaction_step_ms, [this] { compact(); });
  load();
}

const partition* partition_store::open(const partition_id& name) {
  static const partition empty;
  const auto found = cache_.find(name);
  if (found == cache_.end()) {
    return &empty;
  }
  cached_partition& wanted = found->second;
  wanted.needed_until_ms = std::max(wanted.needed_until_ms, clock_.now_ms() + repair_hold_ms);
  if (!wanted.contents && !std::exchange(wanted.reading, true)) {
    read_back(name);
  }
  return wanted.contents.get();
}

bool partition_store::merge(const partition_id& name, std::string_view records,
                            const merge_options& options) {
  if (erased_.contains(name.second)) {
    return true;
  }
  if (!open(name)) {
    return false;
  }
  const auto [found, is_new] = cache_.try_emplace(name);
  cached_partition& target = found->second;
  if (is_new) {
    target.contents = std::make_unique<partition>();
    target.needed_until_ms = clock_.now_ms() + repair_hold_ms;
  }
  const std::uint64_t erasures = target.contents->erasures();
  if (target.contents->merge(records, options)) {
    log_holds_erased_ |= target.contents->erasures() != erasures;
    target.unsaved = true;
    target.quiet_from_ms = clock_.now_ms() + quiet_after_ms;
    log_bytes_ += records.size();
    if (!wal_.has_waiting_rows()) {
      stamp_.raise();
    }
    wal_.log(disk_keys::make(disk_keys::log, log_serial_++, name.first, name.second),
             log_row(*target.contents, records, options));
  } else if (is_new) {
    cache_.erase(found);
  }
  return true;
}

void partition_store::when_open(const partition_id& name, std::function<void()> ready) {
  const auto found = cache_.find(name);
  if (found != cache_.end() && found->second.reading && found->second.waiters.size() < max_open_waiters) {
    found->second.waiters.push_back(std::move(ready));
  }
}

void partition_store::keep_open(const partition_id& name) {
  if (const auto found = cache_.find(name); found != cache_.end()) {
    found->second.needed_until_ms = clock_.now_ms() + limits_.close_after_ms;
  }
}

summaries partition_store::describe(shard_id shard) const {
  summaries all;
  for (const auto& [name, each] : partitions_of(cache_, shard)) {
    wire::summary& summary = all[name.second] = each.summary();
    summary.set_quiet(!each.contents || clock_.now_ms() >= each.quiet_from_ms);
  }
  return all;
}

void partition_store::save_entry(shard_id shard, const cluster::shard_entry& entry) {
  entries_[shard] = entry;
  wal_.edit({action::put, disk_keys::make(disk_keys::entry, shard), entry.SerializeAsString()});
}

std::uint64_t partition_store::emptied_mark(shard_id shard) const {
  const auto found = cache_.find({shard, emptied_mark_match});
  if (found == cache_.end()) {
    return 0;
  }
  const cached_partition& held = found->second;
  return held.contents ? held.contents->summary().emptied_mark() : held.closed_summary.emptied_mark();
}

void partition_store::set_emptied(shard_id shard) {
  emptied_.insert(shard);
  salvaged_.erase(shard);
  wal_.edit({action::put, disk_keys::make(disk_keys::emptied, shard)});
}

/// It takes two flushes, since a failed one drops its log rows and keeps its edits.
void partition_store::flush_recovered(shard_id shard, std::function<void()> done) {
  wal_.when_flushed(false, [this, shard, done = std::move(done)] {
    if (!emptied_.contains(shard)) {
      done();
      return;
    }
    wal_.edit({action::erase_prefix, disk_keys::make(disk_keys::emptied, shard)});
    wal_.when_flushed(false, [this, shard, done] {
      emptied_.erase(shard);
      salvaged_.erase(shard);
      done();
    });
  });
}

void partition_store::discard(shard_id shard) {
  const auto partitions = partitions_of(cache_, shard);
  if (!partitions.empty()) {
    cache_.erase(partitions.begin(), partitions.end());
    log_holds_erased_ = true;
    wal_.edit({action::erase_prefix, disk_keys::make(disk_keys::summary, shard)});
    wal_.edit({action::erase_prefix, disk_keys::make(disk_keys::snapshot, shard)});
  }
}

void partition_store::erase_match(match_id match) {
  if (erased_.insert(match).second) {
    drop_erased();
  }
}

void partition_store::drop_erased() {
  std::erase_if(cache_, [this](const auto& each) {
    const auto [shard, match] = each.first;
    if (!erased_.contains(match)) {
      return false;
    }
    wal_.edit({action::erase_prefix, disk_keys::make(disk_keys::summary, shard, match)});
    wal_.edit({action::erase_prefix, disk_keys::make(disk_keys::snapshot, shard, match)});
    log_holds_erased_ = true;
    return true;
  });
}

void partition_store::load() {
  read_image(disk_, [this, life = generation_](const store::outcome& result, disk_image image) {
    if (!wal_.check(result) && life == generation_) {
      retry_timer_.once(load_retry_ms, [this] { load(); });
    } else if (life == generation_) {
      restore(std::move(image));
    }
  });
}

void partition_store::restore(disk_image image) {
  for (auto& [shard, entry] : image.entries) {
    entries_.try_emplace(shard, std::move(entry));
  }
  emptied_.merge(image.emptied);
  if (image.damaged) {
    for (const auto& [shard, entry] : entries_) {
      set_emptied(shard);
    }
    wal_.edit({action::erase_prefix, store::damage_key});
  }
  for (auto& [name, summary] : image.closed_partitions) {
    cache_[name].closed_summary = std::move(summary);
  }
  for (const auto& [name, batches] : image.open_partitions) {
    cached_partition& restored = cache_[name];
    if (!restored.contents) {
      restored.contents = std::make_unique<partition>();
    }
    for (const std::string& records : batches) {
      restored.contents->merge(records);
    }
    restored.unsaved = true;
    log_holds_erased_ |= restored.contents->erasures() > 0;
    keep_open(name);
  }
  log_serial_ = std::max(log_serial_, image.next_log_serial);
  log_bytes_ = image.log_bytes;
  check_salvage();
  drop_erased();
  // What a killed process wrote and never flushed can be read back. A commit flushes it, and every
  // confirmation waits for this one, even that of a repeat which changes nothing.
  for (store::edit& row : stamp_.load(image.stamp, image.stamp_gaps)) {
    wal_.edit(std::move(row));
  }
  doubt_ends_ms_ = clock_.now_ms() + max_doubt_ms;
  loaded_ = true;
  on_loaded_();
}

void partition_store::read_back(const partition_id& name) {
  const auto take = [this, name, life = generation_](const store::outcome& result,
                                                     std::vector<store::item> items) {
    const bool good = wal_.check(result);
    const auto found = cache_.find(name);
    if (life != generation_ || found == cache_.end() || !std::exchange(found->second.reading, false)) {
      return;
    }
    const auto waiters = std::exchange(found->second.waiters, {});
    if (!good) {
      return;
    }
    auto contents = std::make_unique<partition>();
    contents->merge(items.empty() ? "" : std::move(items.front().value));
    if (contents->summary().digest() == found->second.closed_summary.digest()) {
      found->second.contents = std::move(contents);
      for (const auto& ready : waiters) {
        ready();
      }
    } else {
      wal_.edit({action::erase_prefix, disk_keys::make(disk_keys::summary, name.first, name.second)});
      wal_.check({store::health::damaged, "a snapshot does not match its summary"});
    }
  };
  disk_.read(disk_keys::make(disk_keys::snapshot, name.first, name.second), store::fetch::values, take);
}

void partition_store::handle_damage() {
  ++generation_;
  loaded_ = false;
  checkpoint_.reset();
  wal_.open_gap();
  for (const auto& [name, each] : cache_) {
    if (!each.contents) {
      closed_before_damage_[name] = each.closed_summary.digest();
    }
  }
  std::erase_if(cache_, [](const auto& each) { return !each.second.contents; });
  for (auto& [name, each] : cache_) {
    each.unsaved = true;
  }
  for (const auto& [shard, entry] : entries_) {
    if (!emptied(shard)) {
      intact_before_damage_.insert(shard);
    }
    save_entry(shard, entry);
    set_emptied(shard);
  }
  on_damage_();
  retry_timer_.once(load_retry_ms, [this] { load(); });
}

void partition_store::check_salvage() {
  salvaged_ = std::exchange(intact_before_damage_, {});
  for (const auto& [name, digest] : std::exchange(closed_before_damage_, {})) {
    const auto found = cache_.find(name);
    if (found == cache_.end() || found->second.summary().digest() != digest) {
      salvaged_.erase(name.first);
    }
  }
}

void partition_store::compact() {
  if (!loaded_) {
    return;
  }
  if (!checkpoint_ && checkpoint_due()) {
    checkpoint_ = {.log_serial = log_serial_, .gaps = wal_.gaps()};
    log_bytes_ = 0;
    log_holds_erased_ = false;
    for (const auto& [name, each] : cache_) {
      checkpoint_->remaining.push_back(name);
    }
  }
  if (checkpoint_) {
    continue_checkpoint();
  } else if (wal_.flushed()) {
    close_unused();
  }
}

bool partition_store::checkpoint_due() const {
  const millis now_ms = clock_.now_ms();
  std::size_t snapshot_bytes = 0;
  for (const auto& [name, each] : cache_) {
    if (each.unsaved && now_ms >= each.needed_until_ms) {
      return true;
    }
    snapshot_bytes += each.unsaved ? each.saved_bytes : 0;
  }
  return wal_.has_gap() || log_holds_erased_ || log_bytes_ > std::max(limits_.log_bytes, 2 * snapshot_bytes);
}

void partition_store::continue_checkpoint() {
  while (!checkpoint_->remaining.empty() && wal_.backlog_bytes() < save_step_bytes) {
    const auto found = cache_.find(checkpoint_->remaining.back());
    checkpoint_->remaining.pop_back();
    if (found != cache_.end() && found->second.unsaved) {
      save(found->first, found->second);
    }
  }
  if (checkpoint_->remaining.empty() && !std::exchange(checkpoint_->log_erased, true)) {
    wal_.edit({action::erase_below, disk_keys::make(disk_keys::log, checkpoint_->log_serial)});
  }
  if (checkpoint_->log_erased && !wal_.has_edits()) {
    metrics().compactions.Increment();
    wal_.close_gaps(checkpoint_->gaps);
    checkpoint_.reset();
  }
}

void partition_store::save(const partition_id& name, cached_partition& changed) {
  std::string records = changed.contents->pack_all();
  changed.unsaved = false;
  changed.saved_bytes = records.size();
  changed.closed_summary = changed.contents->summary();
  changed.closed_summary.clear_buckets();
  wal_.edit({action::put, disk_keys::make(disk_keys::snapshot, name.first, name.second), std::move(records)});
  wal_.edit({action::put, disk_keys::make(disk_keys::summary, name.first, name.second),
             changed.closed_summary.SerializeAsString()});
}

void partition_store::close_unused() {
  const millis now_ms = clock_.now_ms();
  double open_partitions = 0;
  for (auto& [name, each] : cache_) {
    if (!each.unsaved && now_ms >= each.needed_until_ms) {
      each.contents.reset();
    }
    open_partitions += each.contents ? 1 : 0;
  }
  metrics().open_partitions.Set(open_partitions);
}

}  // namespace touchline::sessions
