// A disk that can be slow, full, cut off from power, rolled back, emptied or corrupted.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "sessions/model/quorum.h"
#include "sessions/storage/disk_keys.h"
#include "store/disk.h"
#include "support/fake_world.h"

namespace touchline::testing {

/// What survives the death of the process.
struct disk_media {
  using contents = std::map<std::string, std::string>;

  contents stored;
  std::deque<std::pair<millis, contents>> backups;
  std::size_t backups_kept = 6;
  millis latency_ms = 3;
  bool full = false;
  bool damaged = false;         // the next operation finds out
  bool salvaged_whole = false;  // and shows that the damage took nothing
  std::uint64_t commits = 0;

  void apply(const store::edit& change) {
    if (change.does == store::edit::action::put) {
      stored[change.key] = change.value;
    } else if (change.does == store::edit::action::erase_below) {
      stored.erase(stored.lower_bound(change.key.substr(0, 1)), stored.lower_bound(change.key));
    } else {
      std::erase_if(stored, [&](const auto& each) { return each.first.starts_with(change.key); });
    }
  }
  [[nodiscard]] std::size_t bytes() const {
    std::size_t sum = 0;
    for (const auto& [key, value] : stored) {
      sum += key.size() + value.size();
    }
    return sum;
  }
};

/// Operations that have not finished when the node is killed are lost, as they are when power fails.
/// As if the map's shards had been founded with this disk in the machine.
inline void store_entries(disk_media& media, const cluster::cluster_map& map, node_id machine) {
  for (shard_id shard = 0; shard < static_cast<shard_id>(map.shards_size()); ++shard) {
    if (const cluster::shard_entry& entry = map.shards(static_cast<int>(shard));
        sessions::is_member(entry, machine)) {
      media.stored[sessions::disk_keys::make(sessions::disk_keys::entry, shard)] = entry.SerializeAsString();
    }
  }
}

class fake_disk final : public store::disk {
 public:
  fake_disk(fake_world& world, node_id owner, disk_media& media)
      : world_(world), node_(world[owner]), media_(media) {}

  void commit(std::vector<store::edit> edits, std::function<void(const store::outcome&)> done) override {
    enqueue([this, edits = std::move(edits), done = std::move(done)] {
      const store::outcome result = outcome_now(media_.full);
      if (result.state == store::health::good) {
        back_up();
        for (const store::edit& change : edits) {
          media_.apply(change);
        }
        ++media_.commits;
      }
      node_.after(1, [done, result] { done(result); });
    });
  }

  void read(std::string prefix, store::fetch wanted,
            std::function<void(const store::outcome&, std::vector<store::item>)> done) override {
    enqueue([this, wanted, prefix = std::move(prefix), done = std::move(done)] {
      const store::outcome result = outcome_now(false);
      std::vector<store::item> items;
      for (const auto& [key, value] : media_.stored) {
        if (result.state == store::health::good && key.starts_with(prefix)) {
          items.push_back({key, wanted == store::fetch::values ? value : ""});
        }
      }
      node_.after(1, [done, result, items] { done(result, items); });
    });
  }

  void copy_to(std::filesystem::path /*file*/, std::function<void(const store::outcome&)> done) override {
    enqueue([this, done = std::move(done)] {  // it has no files, so it is as if there were no room
      node_.after(1, [this, done, result = outcome_now(true)] { finish_copy(result, done); });
    });
  }

 private:
  static constexpr millis backup_period_ms = 4000;

  void enqueue(std::function<void()> operation) {
    queue_.push_back(std::move(operation));
    if (queue_.size() == 1) {
      start_next();
    }
  }
  void start_next() {
    node_.after(world_.between(media_.latency_ms / 2, media_.latency_ms), [this] {
      queue_.front()();
      queue_.pop_front();
      if (!queue_.empty()) {
        start_next();
      }
    });
  }
  store::outcome outcome_now(bool refused) {
    if (std::exchange(media_.damaged, false)) {
      if (!media_.salvaged_whole) {
        media_.stored[store::damage_key] = "";
      }
      return {store::health::damaged, "simulated corruption"};
    }
    return refused ? store::outcome{store::health::failed, "simulated full disk"} : store::outcome{};
  }
  void back_up() {
    if (media_.backups_kept == 0) {
      return;
    }
    if (media_.backups.empty() || world_.now_ms() - media_.backups.back().first >= backup_period_ms) {
      media_.backups.emplace_back(world_.now_ms(), media_.stored);
    }
    if (media_.backups.size() > media_.backups_kept) {
      media_.backups.pop_front();
    }
  }

  fake_world& world_;
  fake_world::node& node_;
  disk_media& media_;
  std::deque<std::function<void()>> queue_;
};

}  // namespace touchline::testing
