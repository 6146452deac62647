#include "sessions/storage/partition_store.h"

#include <algorithm>
#include <ranges>

#include "util/metrics.h"

namespace touchline::sessions {
namespace {

using action = store::edit::action;

constexpr millis load_retry_ms = 1000;
/// How long a book stays open after a repair has needed it.
constexpr millis borrow_ms = 10'000;
constexpr std::size_t save_step_bytes = 256 << 10;

template <class Volumes>
auto books_of(Volumes& volumes, shard_id shard) {
  return std::ranges::subrange(volumes.lower_bound({shard, 0}), volumes.upper_bound({shard, ~match_id{0}}));
}

}  // namespace

partition_store::partition_store(util::scheduler& clock, store::disk& disk, storage_limits limits,
                                 std::function<void()> on_loaded, std::function<void()> on_forgotten)
    : clock_(clock),
      disk_(disk),
      limits_(limits),
      on_loaded_(std::move(on_loaded)),
      on_forgotten_(std::move(on_forgotten)),
      journal_(clock, disk, [this] { forget(); }),
      retry_timer_(clock) {
  load();
}

const partition* partition_store::open(const book_name& name) {
  static const partition empty;
  const auto found = volumes_.find(name);
  if (found == volumes_.end()) {
    return &empty;
  }
  volume& wanted = found->second;
  wanted.needed_until_ms = std::max(wanted.needed_until_ms, clock_.now_ms() + borrow_ms);
  if (!wanted.contents && !std::exchange(wanted.reading, true)) {
    read_back(name);
  }
  return wanted.contents.get();
}

bool partition_store::merge(const book_name& name, std::string_view records, wire::answer* answer) {
  if (!open(name)) {
    return false;
  }
  const auto [found, is_new] = volumes_.try_emplace(name);
  volume& target = found->second;
  if (is_new) {
    target.contents = std::make_unique<partition>();
    target.needed_until_ms = clock_.now_ms() + borrow_ms;
  }
  if (target.contents->merge(records, answer)) {
    target.unsaved = true;
    log_bytes_ += records.size();
    journal_.log(disk_keys::make(disk_keys::log, log_serial_++, name.first, name.second),
                 std::string(records));
  } else if (is_new) {
    volumes_.erase(found);
  }
  return true;
}

void partition_store::keep_open(const book_name& name) {
  if (const auto found = volumes_.find(name); found != volumes_.end()) {
    found->second.needed_until_ms = clock_.now_ms() + limits_.close_after_ms;
  }
}

summaries partition_store::describe(shard_id shard) const {
  summaries all;
  for (const auto& [name, each] : books_of(volumes_, shard)) {
    all[name.second] = each.contents ? each.contents->summary() : each.closed_summary;
  }
  return all;
}

void partition_store::save_entry(shard_id shard, const cluster::shard_entry& entry) {
  entries_[shard] = entry;
  journal_.edit({action::put, disk_keys::make(disk_keys::entry, shard), entry.SerializeAsString()});
}

void partition_store::discard(shard_id shard) {
  const auto books = books_of(volumes_, shard);
  if (!books.empty()) {
    volumes_.erase(books.begin(), books.end());
    journal_.edit({action::erase_prefix, disk_keys::make(disk_keys::summary, shard)});
    journal_.edit({action::erase_prefix, disk_keys::make(disk_keys::snapshot, shard)});
  }
}

void partition_store::load() {
  read_image(disk_, [this, life = life_](const store::outcome& result, disk_image image) {
    if (!journal_.check(result) && life == life_) {
      retry_timer_.once(load_retry_ms, [this] { load(); });
    } else if (life == life_) {
      restore(std::move(image));
    }
  });
}

void partition_store::restore(disk_image image) {
  for (auto& [shard, entry] : image.entries) {
    entries_.try_emplace(shard, std::move(entry));
  }
  for (auto& [name, summary] : image.closed_books) {
    volumes_[name].closed_summary = std::move(summary);
  }
  for (const auto& [name, batches] : image.open_books) {
    volume& restored = volumes_[name];
    if (!restored.contents) {
      restored.contents = std::make_unique<partition>();
    }
    for (const std::string& records : batches) {
      restored.contents->merge(records);
    }
    restored.unsaved = true;
    keep_open(name);
  }
  log_serial_ = std::max(log_serial_, image.next_log_serial);
  log_bytes_ = image.log_bytes;
  loaded_ = true;
  on_loaded_();
}

void partition_store::read_back(const book_name& name) {
  const auto take = [this, name, life = life_](const store::outcome& result, std::vector<store::item> items) {
    const bool good = journal_.check(result);
    const auto found = volumes_.find(name);
    if (life != life_ || found == volumes_.end() || !std::exchange(found->second.reading, false) || !good) {
      return;
    }
    auto contents = std::make_unique<partition>();
    contents->merge(items.empty() ? "" : std::move(items.front().value));
    if (contents->summary().digest() == found->second.closed_summary.digest()) {
      found->second.contents = std::move(contents);
    } else {
      journal_.edit({action::erase_prefix, disk_keys::make(disk_keys::summary, name.first, name.second)});
      journal_.check({store::health::damaged, "a snapshot does not match its summary"});
    }
  };
  disk_.read(disk_keys::make(disk_keys::snapshot, name.first, name.second), store::fetch::values, take);
}

void partition_store::forget() {
  ++life_;
  loaded_ = false;
  checkpoint_.reset();
  journal_.open_gap();
  std::erase_if(volumes_, [](const auto& each) { return !each.second.contents; });
  for (auto& [name, each] : volumes_) {
    each.unsaved = true;
  }
  for (const auto& [shard, entry] : entries_) {
    save_entry(shard, entry);
  }
  on_forgotten_();
  retry_timer_.once(load_retry_ms, [this] { load(); });
}

void partition_store::tidy() {
  if (!loaded_) {
    return;
  }
  if (!checkpoint_ && checkpoint_due()) {
    checkpoint_ = {.log_serial = log_serial_, .gaps = journal_.gaps()};
    log_bytes_ = 0;
    for (const auto& [name, each] : volumes_) {
      checkpoint_->remaining.push_back(name);
    }
  }
  if (checkpoint_) {
    continue_checkpoint();
  } else if (journal_.flushed()) {
    close_unused();
  }
}

bool partition_store::checkpoint_due() const {
  const millis now_ms = clock_.now_ms();
  std::size_t snapshot_bytes = 0;
  for (const auto& [name, each] : volumes_) {
    if (each.unsaved && now_ms >= each.needed_until_ms) {
      return true;
    }
    snapshot_bytes += each.unsaved ? each.saved_bytes : 0;
  }
  return journal_.has_gap() || log_bytes_ > std::max(limits_.log_bytes, 2 * snapshot_bytes);
}

void partition_store::continue_checkpoint() {
  while (!checkpoint_->remaining.empty() && journal_.backlog_bytes() < save_step_bytes) {
    const auto found = volumes_.find(checkpoint_->remaining.back());
    checkpoint_->remaining.pop_back();
    if (found != volumes_.end() && found->second.unsaved) {
      save(found->first, found->second);
    }
  }
  if (checkpoint_->remaining.empty() && !std::exchange(checkpoint_->log_erased, true)) {
    journal_.edit({action::erase_below, disk_keys::make(disk_keys::log, checkpoint_->log_serial)});
  }
  if (checkpoint_->log_erased && !journal_.has_edits()) {
    static auto& done =
        util::counter("touchline_ledger_checkpoints_total", "Compactions of the ledger's log.");
    done.Increment();
    journal_.close_gaps(checkpoint_->gaps);
    checkpoint_.reset();
  }
}

void partition_store::save(const book_name& name, volume& changed) {
  std::string records = changed.contents->pack_all();
  changed.unsaved = false;
  changed.saved_bytes = records.size();
  changed.closed_summary = changed.contents->summary();
  changed.closed_summary.clear_buckets();
  journal_.edit(
      {action::put, disk_keys::make(disk_keys::snapshot, name.first, name.second), std::move(records)});
  journal_.edit({action::put, disk_keys::make(disk_keys::summary, name.first, name.second),
                 changed.closed_summary.SerializeAsString()});
}

void partition_store::close_unused() {
  static auto& in_memory = util::gauge("touchline_ledger_open_books", "Matches of shards held in memory.");
  const millis now_ms = clock_.now_ms();
  double open_books = 0;
  for (auto& [name, each] : volumes_) {
    if (!each.unsaved && now_ms >= each.needed_until_ms) {
      each.contents.reset();
    }
    open_books += each.contents ? 1 : 0;
  }
  in_memory.Set(open_books);
}

}  // namespace touchline::sessions
