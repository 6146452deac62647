// How many different composites an edge may point to. One that the cache lacks costs the link as much as
// sending it would have, so pointing to a rare combination saves nothing. Whoever does not fit is pointed to
// the plain segment, which everyone shares.
//
// It is arithmetic. An object is charged when it is first pointed to, at the share of such bytes that the
// caches have lately come to fetch. Until that has been seen, all of them are taken to be misses.
//
// One correction covers whatever else runs short, such as compositing, or a link of unknown rate. When a miss
// cannot be answered in time, the budget falls below what was carried. It recovers by the clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>

#include "model/types.h"

namespace touchline::edge {

/// An edge's counts since its start. A miss comes to whichever loop has the cache's connection, and not to
/// the one that pointed to the object, so only the sums say anything.
struct miss_tally {
  std::uint32_t loops = 1;
  std::atomic<std::uint64_t> offered_bytes = 0;
  std::atomic<std::uint64_t> missed_bytes = 0;
  std::atomic<std::uint64_t> carried_bytes = 0;
  std::atomic<std::uint64_t> failures = 0;
};

/// One viewer loop's.
class miss_budget {
 public:
  static constexpr double no_limit = std::numeric_limits<double>::infinity();

  /// The bytes that the link can carry for misses.
  struct room {
    double each_period = no_limit;
    double in_time = no_limit;  // for this viewer
  };

  /// Until then it is the edge's only loop.
  void share(std::shared_ptr<miss_tally> tally);
  /// `object` stands for a path at one CDN. One that has been admitted is free.
  bool admit(std::uint64_t object, std::size_t bytes, room spare, millis now_ms);
  void miss_came(std::size_t bytes) { tally_->missed_bytes += bytes; }
  void miss_answered(std::size_t bytes) { tally_->carried_bytes += bytes; }
  void miss_failed() { ++tally_->failures; }
  void end_period();

 private:
  absl::flat_hash_map<std::uint64_t, std::uint32_t> admitted_;  // to the period in which it was
  std::uint32_t period_ = 0;
  double miss_ratio_ = 1;
  double ceiling_ = no_limit;
  double backlog_ = 0;  // the bytes of expected misses that the link has yet to carry
  millis drained_ms_ = 0;
  double largest_ = 0;  // of the objects asked about

  std::shared_ptr<miss_tally> tally_ = std::make_shared<miss_tally>();
  // As it was at the end of the last period.
  std::uint64_t offered_before_ = 0;
  std::uint64_t missed_before_ = 0;
  std::uint64_t carried_before_ = 0;
  std::uint64_t failures_before_ = 0;
};

}  // namespace touchline::edge
