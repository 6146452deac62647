// What each live track's recent segments weigh as they are sent, with their ads, overlays and encryption.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "feed/follower.h"
#include "render/object_key.h"

namespace touchline::edge {

/// All sizes are the bytes that are due in one period: more than a short segment's, and all of a long one's
/// unless it comes in parts.
class response_sizes {
 public:
  /// A response is ready. True if it is clearly larger than was expected.
  bool note(const feed::match& match, const render::source_key& key, std::size_t bytes, millis now_ms);
  void forget_before(millis time_ms);

  /// For a viewer who last asked for that segment, and so wants it or the next.
  [[nodiscard]] double expected(match_id match, track_id track, segment_number number) const;
  /// Of any segment of any track.
  [[nodiscard]] double largest() const;

 private:
  struct segment {
    double whole = 0;
    std::vector<double> parts;

    [[nodiscard]] double bytes() const;
  };
  struct recent {
    std::map<segment_number, segment> segments;
    millis noted_ms = 0;
  };

  absl::flat_hash_map<std::pair<match_id, track_id>, recent> tracks_;
};

}  // namespace touchline::edge
