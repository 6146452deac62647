#include "feed/blobs/blob_cache.h"

#include "feed/follower.h"

namespace touchline::feed {

shared_bytes blob_cache::put(const std::string& hash, std::string bytes) {
  if (shared_bytes known = find(hash)) {
    return known;
  }
  shared_bytes added = share(std::move(bytes));
  by_hash_[hash] = added;
  kept_bytes_ += added->size();
  kept_.push_back({.bytes = added, .since_ms = clock_.now_ms()});
  while (kept_bytes_ > budget_bytes_) {
    drop_oldest();
  }
  return added;
}

shared_bytes blob_cache::find(std::string_view hash) const {
  const auto found = by_hash_.find(absl::string_view(hash.data(), hash.size()));
  return found == by_hash_.end() ? nullptr : found->second.lock();
}

void blob_cache::expire() {
  const millis oldest_ms = clock_.now_ms() - retention_ms;
  while (!kept_.empty() && kept_.front().since_ms < oldest_ms) {
    drop_oldest();
  }
  absl::erase_if(by_hash_, [](const auto& entry) { return entry.second.expired(); });
}

void blob_cache::drop_oldest() {
  kept_bytes_ -= kept_.front().bytes->size();
  kept_.pop_front();
}

}  // namespace touchline::feed
