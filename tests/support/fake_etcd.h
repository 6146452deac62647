// etcd's transactions over a map in memory, with the delays, repeats and silences that a client can see.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "origin/etcd/etcd.h"
#include "util/scheduler.h"

namespace touchline::testing {

/// The data, which any number of clients share.
struct fake_etcd_data {
  std::map<std::string, origin::key_value> keys;
  origin::revision at = 1;
  std::size_t keys_walked = 0;   // etcd reads all of a range, whatever it then leaves out
  std::size_t scans = 0;         // reads of a range for what has changed in it
  std::size_t largest_read = 0;  // in keys
  std::size_t writes = 0;        // transactions that tried to write

  origin::outcome apply(const origin::transaction& work) {
    return work.group.empty() ? apply_one(work, at + 1) : apply_group(work);
  }

  origin::outcome apply_group(const origin::transaction& work) {
    origin::outcome result{.held = true};
    const origin::revision next = at + 1;
    const std::size_t writes_before = writes;
    for (const origin::transaction& member : work.group) {
      result.group.push_back(apply_one(member, next));
    }
    writes = writes_before + 1;
    result.at = at;
    std::ranges::for_each(result.group, [this](origin::outcome& member) { member.at = at; });
    return result;
  }

  origin::outcome apply_one(const origin::transaction& work, origin::revision next) {
    origin::outcome result{.held = true};
    for (const auto& condition : work.conditions) {
      const auto found = keys.find(condition.key);
      result.held &= (found == keys.end() ? 0 : found->second.modified) == condition.modified;
    }
    if (work.guard) {
      result.held &= keys.contains(work.guard->key) && work.guard->admits(keys.at(work.guard->key).value);
    }
    writes += work.puts.empty() ? 0 : 1;
    if (result.held && !(work.puts.empty() && work.erases.empty())) {
      at = next;
      for (const auto& range : work.erases) {
        for (const auto& entry : read(range)) {
          keys.erase(entry.key);
        }
      }
      for (const auto& [key, value] : work.puts) {
        keys[key] = {key, value, at};
      }
    }
    result.at = at;
    for (const auto& range : work.reads) {
      result.reads.push_back(read(range));
      largest_read = std::max(largest_read, result.reads.back().size());
      scans += range.modified_after != 0 && !range.end.empty() ? 1 : 0;
      keys_walked += read({range.first, range.end}).size();
    }
    if (!result.held) {
      for (const auto& range : work.reads_on_conflict) {
        result.reads.push_back(read(range));
      }
    }
    return result;
  }

  [[nodiscard]] std::vector<origin::key_value> read(const origin::key_range& range) const {
    std::vector<origin::key_value> found;
    const std::string end = range.end.empty() ? range.first + '\0' : range.end;
    for (auto entry = keys.lower_bound(range.first); entry != keys.end() && entry->first < end; ++entry) {
      if (entry->second.modified > range.modified_after &&
          (range.limit == 0 || std::ssize(found) < range.limit)) {
        found.push_back(entry->second);
      }
    }
    return found;
  }
};

class fake_etcd : public origin::etcd {
 public:
  fake_etcd(util::scheduler& clock, fake_etcd_data& data) : clock_(clock), data_(data) {}

  void run(const origin::transaction& work, callback done) override {
    later([this, work, done = std::move(done)] {
      origin::outcome result{.error = "etcd did not answer"};
      if (reachable && stale && !work.writes() && !work.logged) {
        result = std::exchange(stale, std::nullopt)->apply(work);
      } else if (reachable) {
        if (runs_twice) {
          data_.apply(work);
        }
        auto applied = data_.apply(work);
        for (auto& range : applied.reads) {
          for (origin::key_value& entry : range) {
            entry.value = entry.key == damaged_key ? "damaged" : entry.value;
          }
        }
        result = loses_answers ? result : std::move(applied);
      }
      later([done, result] { done(result); });
    });
  }
  void change_member() override { damaged_key.clear(); }

  std::optional<fake_etcd_data> stale;  // the next read that is not logged sees this
  std::string damaged_key;              // at the member in use
  millis one_way_ms = 1;
  bool reachable = true;
  bool loses_answers = false;
  bool runs_twice = false;  // the answer is that of the second run

 private:
  void later(std::function<void()> task) {
    clock_.after(one_way_ms, [alive = std::weak_ptr(alive_), task = std::move(task)] {
      if (!alive.expired()) {
        task();
      }
    });
  }

  util::scheduler& clock_;
  fake_etcd_data& data_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace touchline::testing
