// Values by key within a budget, which lets go of the one that was used longest ago.
#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <utility>

#include "util/scheduler.h"

namespace touchline::util {

template <class Key, class Value>
class lru_cache {
 public:
  lru_cache(const scheduler& clock, std::size_t budget_bytes) : clock_(clock), budget_bytes_(budget_bytes) {}

  /// Counts as a use. Null if it is not kept.
  const Value* find(const Key& key) {
    const auto found = by_key_.find(key);
    if (found == by_key_.end()) {
      return nullptr;
    }
    by_use_.splice(by_use_.end(), by_use_, found->second);
    found->second->used_ms = clock_.now_ms();
    return &found->second->value;
  }
  /// Does nothing if the key is kept already. The newest value is kept whatever its size.
  void put(const Key& key, Value value, std::size_t bytes) {
    if (find(key) != nullptr) {
      return;
    }
    bytes += sizeof(entry);
    while (!by_use_.empty() && bytes_ + bytes > budget_bytes_) {
      drop_oldest();
    }
    by_key_[key] = by_use_.insert(by_use_.end(), entry{key, std::move(value), bytes, clock_.now_ms()});
    bytes_ += bytes;
  }
  void drop_unused_for(millis idle_ms) {
    while (!by_use_.empty() && clock_.now_ms() - by_use_.front().used_ms > idle_ms) {
      drop_oldest();
    }
  }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  struct entry {
    Key key;
    Value value;
    std::size_t bytes = 0;
    millis used_ms = 0;
  };

  void drop_oldest() {
    bytes_ -= by_use_.front().bytes;
    by_key_.erase(by_use_.front().key);
    by_use_.pop_front();
  }

  const scheduler& clock_;
  std::size_t budget_bytes_;
  std::size_t bytes_ = 0;
  std::list<entry> by_use_;
  std::map<Key, typename std::list<entry>::iterator> by_key_;
};

}  // namespace touchline::util
