// What the checker remembers of one viewer, and of one answer until it is checked.
// Times are Unix ms by the coordinator's clock.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/types.h"
#include "rehearsal/checker/overlay_cache.h"
#include "rehearsal/checker/package_checks.h"
#include "rehearsal/scenario/audience.h"

namespace touchline::rehearsal {

struct preference_state {
  std::uint64_t version = 0;
  combination choice;
  millis confirmed_ms = 0;

  bool operator==(const preference_state&) const = default;
};

/// A viewer's preferences over time. It makes one change at a time.
struct preference_history {
  absl::InlinedVector<preference_state, 1> confirmed;  // from version 0, oldest first
  std::optional<combination> pending;                  // the change that has been sent and not yet confirmed

  /// Why a segment may not carry these, if it was requested or published at `at_ms`. Empty if it may.
  [[nodiscard]] std::string violation_reason(const preference_state& shown, millis at_ms) const;
  /// For a segment with no viewer box: the last of those sent by then that its overlay can stand for.
  [[nodiscard]] std::optional<preference_state> newest_to_show(const model::catalogue& choices,
                                                               combination overlay, millis by_ms) const;
};

/// A request that got no segment.
struct miss {
  static constexpr int hedged = -1;  // these two stand in for a status
  static constexpr int told_to_stay = -2;
  node_index node = unknown_node;
  int status = 0;
  millis at_ms = 0;
};

struct viewer_record {
  std::string session;
  site_id nearest_site = 0;
  behaviour kind = behaviour::live;
  millis first_join_sent_ms = 0;
  millis join_sent_ms = 0;  // the first attempt since it last waited out a refusal
  millis joined_ms = 0;     // 0 until it is admitted
  preference_history preferences;
  track_id rendition = 0;                // that it asks for
  std::vector<miss> misses;              // the last few since the last segment
  millis stranded_ms = 0;                // when a CDN that the scenario had stopped last failed it
  std::optional<segment_number> sought;  // since the last segment
  bool rewound = false;

  // As of the last answer that was checked.
  segment_number next = 0;
  node_index node = unknown_node;
  millis last_response_ms = 0;  // 0 before the first
  millis displaced_ms = 0;      // when a fault last moved it
  bool catching_up = false;     // since then
  bool unsettled = false;       // it has had a reason of its own to move
  bool hurt = false;
  package_turns turns;
};

/// Parts of a streamed segment that show other choices than the parts after them.
struct earlier_parts {
  std::shared_ptr<cached_overlay> overlay;
  std::optional<preference_state> preferences;
  int last = 0;  // counted from 0
};

struct response_record {
  viewer_record* who = nullptr;
  segment_number number = 0;
  node_index node = unknown_node;
  millis wanted_ms = 0;
  millis sent_ms = 0;
  millis received_ms = 0;
  std::shared_ptr<cached_overlay> overlay;  // null if the answer has already been found wrong
  std::optional<preference_state> preferences;
  std::vector<earlier_parts> earlier;  // usually none
  std::vector<miss> misses;
  track_id rendition = 0;  // that was asked for
  track_id chosen_by_edge = 0;
  std::string ads;  // that its viewer box names, with commas between
  bool has_receipt = false;
  bool from_cdn = false;
  bool redirected = false;               // there, so it has no viewer box
  std::optional<segment_number> sought;  // the viewer has just jumped there
  bool rewound = false;
  bool departure = false;  // not an answer: the viewer left at `received_ms`
};

}  // namespace touchline::rehearsal
