// What a segment shows: which events, and what they add up to.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "origin/metadata/match_metadata.h"

namespace touchline::origin {

/// The longest prefix of the loaded events in which every stamp is at or before `time_ms`. That time must be
/// after the newest segment's, whose prefix this one therefore extends.
std::uint64_t prefix_for(const match_metadata& match, millis time_ms);

/// The tracker's snapshot after a prefix of the feed.
struct event_checkpoint {
  std::uint64_t feed_seq = 0;
  std::string snapshot;
};

/// A job for a worker, with its own copy of all that it needs.
class event_applier {
 public:
  struct result {
    bool valid = false;  // the snapshot could be read
    std::uint64_t feed_seq = 0;
    std::string snapshot;
    std::string figures;
    std::vector<std::string> event_pages;  // those that follow the head's fingerprinted_events
  };

  /// Applies the loaded events after `from`, which is at or after the newest seal, up to `feed_seq`.
  event_applier(const match_metadata& match, event_checkpoint from, std::uint64_t feed_seq);
  /// Also fingerprints the pages of events that a seal of this prefix may erase.
  static event_applier for_seal(const match_metadata& match, event_checkpoint from, std::uint64_t feed_seq);
  /// Applies every loaded event that is stamped at or before `end_ms`. One with a later stamp only delays
  /// those behind it in segments, but nothing comes after a result. Its snapshot is no checkpoint.
  static event_applier for_result(const match_metadata& match, event_checkpoint from, millis end_ms);

  result operator()() const;

 private:
  event_checkpoint from_;
  std::uint64_t feed_seq_;
  std::uint64_t sealed_feed_seq_;
  std::vector<batch> to_apply_;
  millis latest_ms_ = std::numeric_limits<millis>::max();
  std::uint64_t fingerprinted_ = 0;
  std::uint64_t fingerprint_through_ = 0;
  std::vector<batch> to_fingerprint_;
};

}  // namespace touchline::origin
