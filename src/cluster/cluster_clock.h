// Cluster time: the one Unix time that origins and edges decide things by, whatever their own wall clocks
// say. It is the median of the origins' clocks (feed/origin/origin_clock_sync.h), reaches the edges with the
// heartbeats, and runs on each node's monotonic clock in between, so a node that has learnt it keeps it
// through any cut.
//
// It is adjusted by a few milliseconds either way, and steps if all origins' clocks do. Use the monotonic
// clock for ages, and never order writes by either.
//
// A step forward may be a mistake, so it is *held* for a while by the monotonic clock. Whatever cannot be
// undone goes by the time as it would be without the step. Clocks can also step while every node is down, so
// a time that no node has carried is held too, as a step from 1970.
#pragma once

#include <limits>
#include <optional>

#include "cluster/clock_estimate.h"
#include "util/scheduler.h"

namespace touchline::cluster {

struct held_step {
  millis unstepped_ms = 0;  // what the time would be now
  millis left_ms = 0;
};

class cluster_clock {
 public:
  /// All that a clock has learnt, by the monotonic clock.
  struct knowledge {
    clock_estimate estimate;
    millis held_offset_ms = 0;
    millis held_until_ms = std::numeric_limits<millis>::min();

    bool operator==(const knowledge&) const = default;
  };

  explicit cluster_clock(const util::scheduler& local) : local_(local) {}

  /// Empty until this node has learnt it. A healthy origin has, and so has an edge with the live feed.
  [[nodiscard]] std::optional<millis> now_ms() const {
    const std::optional<offset_bounds> known = offset();
    return known ? std::optional(local_.now_ms() + known->middle_ms()) : std::nullopt;
  }
  /// A time that has certainly passed: behind now_ms() by the one-way delay from the origins.
  [[nodiscard]] std::optional<millis> earliest_ms() const {
    const std::optional<offset_bounds> known = offset();
    return known ? std::optional(local_.now_ms() + known->min_ms) : std::nullopt;
  }
  /// How much of the time comes from steps that are still held.
  [[nodiscard]] millis unproven_ms() const;
  /// earliest_ms() without that.
  [[nodiscard]] std::optional<millis> proven_ms() const {
    const std::optional<millis> time_ms = earliest_ms();
    return time_ms ? std::optional(*time_ms - unproven_ms()) : std::nullopt;
  }
  /// These two tell a node of a step from before its start.
  [[nodiscard]] std::optional<held_step> held() const;
  void learn_of(held_step step);
  /// The time has come from wall clocks alone.
  void hold_all();
  /// How far this machine's wall clock is ahead of cluster time.
  [[nodiscard]] std::optional<millis> wall_clock_error_ms() const {
    const std::optional<millis> time_ms = now_ms();
    return time_ms ? std::optional(local_.wall_ms() - *time_ms) : std::nullopt;
  }
  /// Cluster time minus this node's monotonic clock.
  [[nodiscard]] std::optional<offset_bounds> offset() const {
    return known_.estimate.bounds(local_.now_ms());
  }

  void add_sample(offset_bounds sample);
  void set_offset(millis offset_ms) { add_sample({offset_ms, offset_ms}); }
  void set(millis unix_ms) { set_offset(unix_ms - local_.now_ms()); }

  /// For the clock of another loop of this process.
  [[nodiscard]] const knowledge& known() const { return known_; }
  void adopt(const knowledge& known) { known_ = known; }

 private:
  const util::scheduler& local_;
  knowledge known_;
};

}  // namespace touchline::cluster
