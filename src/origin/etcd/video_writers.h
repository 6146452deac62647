// Which origins have sealed video lately, and so where etcd's leader belongs. Every origin hears of every
// write, so they all come to the same view.
#pragma once

#include <map>
#include <optional>

#include "cluster/map_view.h"
#include "util/scheduler.h"

namespace touchline::origin {

class video_writers {
 public:
  video_writers(const util::scheduler& clock, const cluster::map_view& view) : clock_(clock), view_(view) {}

  void note(node_id origin);
  /// Whether this origin writes most, and its region clearly more than that of the origin beside the leader.
  /// Encoders in two regions thus leave the leader with either of them. An unknown leader counts as far away.
  [[nodiscard]] bool favour_own_member(std::optional<node_id> beside_leader) const;

 private:
  [[nodiscard]] double writes_in_region_of(node_id origin) const;

  const util::scheduler& clock_;
  const cluster::map_view& view_;
  std::map<node_id, double> writes_;  // older ones count for less
  millis noted_ms_ = 0;
};

}  // namespace touchline::origin
