// Durations, shared bytes and ids that every library uses.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>

namespace touchline {

/// A duration, a monotonic instant or a Unix time. The variable's name says which.
using millis = std::int64_t;

/// Immutable bytes that many queues and caches hold at once.
using shared_bytes = std::shared_ptr<const std::string>;

inline shared_bytes share(std::string bytes) {
  return std::make_shared<const std::string>(std::move(bytes));
}

/// Indexes into the cluster map. None is ever reused.
using node_id = std::uint32_t;
using site_id = std::uint32_t;
using shard_id = std::uint32_t;

}  // namespace touchline
