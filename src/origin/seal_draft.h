// Making a seal, as plain functions of what is stored. The same transaction that seals a segment also erases
// what has passed retention, so a match's size in etcd is bounded with no janitor to fail.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "origin/match_copy.h"
#include "origin/timeline.h"

namespace touchline::origin {

/// The longest prefix of the loaded events in which every stamp is at or before `time_ms`. That time must be
/// after the newest segment's, whose prefix this one therefore extends.
std::uint64_t prefix_for(const match_copy& match, millis time_ms);

/// The slow part, with its own copy of all that it needs, for a worker.
class fold {
 public:
  struct result {
    bool sound = false;  // the stored snapshot could be read
    std::uint64_t feed_seq = 0;
    std::string snapshot;
    std::string figures;
    std::vector<std::string> event_pages;  // those that follow the head's printed_events
  };

  fold(const match_copy& match, std::uint64_t feed_seq);
  result operator()() const;

 private:
  std::string snapshot_;
  std::uint64_t feed_seq_;
  std::uint64_t printed_;
  std::uint64_t print_through_;
  std::vector<batch> to_fold_;
  std::vector<batch> to_print_;
};

struct seal_facts {
  std::string base_hash;
  placing place;
  millis now_ms = 0;  // Unix time
  std::uint64_t signature = 0;
};

/// Seals the match's next segment. `folded` must have been made from its present video head.
transaction seal_next(const match_copy& match, const seal_facts& facts, const fold::result& folded);

/// Holds only if the video head has not changed since the copy saw it.
transaction replace_head(const match_copy& match, const video_head& head, transaction along_with = {});

}  // namespace touchline::origin
