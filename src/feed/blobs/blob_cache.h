// Bases and initialisation segments by hash, within a budget, since one base may be 8 MiB.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <string_view>

#include "util/scheduler.h"

namespace touchline::feed {

/// Lets go of the oldest first. Bytes that something else still holds can be found, and are not charged.
class blob_cache {
 public:
  blob_cache(const util::scheduler& clock, std::size_t budget_bytes)
      : clock_(clock), budget_bytes_(budget_bytes) {}

  /// The copy that is kept.
  shared_bytes put(const std::string& hash, std::string bytes);
  [[nodiscard]] shared_bytes find(std::string_view hash) const;
  /// Lets go of what is past retention.
  void expire();

  [[nodiscard]] std::size_t kept_bytes() const { return kept_bytes_; }

 private:
  struct kept {
    shared_bytes bytes;
    millis since_ms = 0;
  };

  void drop_oldest();

  const util::scheduler& clock_;
  std::size_t budget_bytes_;
  std::size_t kept_bytes_ = 0;
  std::deque<kept> kept_;
  absl::flat_hash_map<std::string, std::weak_ptr<const std::string>> by_hash_;
};

}  // namespace touchline::feed
