// An origin's metrics for each match. They add up all edges, so their number does not grow with the cluster.
#pragma once

#include "admin/match_status.h"
#include "util/gauge_family.h"

namespace touchline::admin {

class match_gauges {
 public:
  /// A match with final totals has no gauges, unless it has viewers or has lost impressions.
  void set(const match_figures& match, millis now_ms, bool totals_stale, bool lost_impressions);
  /// Removes those of every match that has not been set since the last call.
  void remove_others();

 private:
  util::gauge_family state_{"touchline_match_state", "1 for how a match's video is coming in."};
  util::gauge_family viewers_{"touchline_match_viewers", "Viewers who are fetching a match."};
  util::gauge_family plain_{"touchline_match_plain_ratio",
                            "A match's segments that lacked the viewer's overlay."};
  util::gauge_family slow_{"touchline_match_slow_ratio",
                           "A match's segments that viewers waited over 300 ms for."};
  util::gauge_family stalls_{"touchline_match_stalls_per_second",
                             "Stalls that a match's players report by CMCD."};
  util::gauge_family breaks_{"touchline_match_source_discontinuities",
                             "A match's segments so far that did not carry on from the one before."};
  util::gauge_family silent_feeds_{"touchline_silent_event_feeds",
                                   "Event feeds that have stopped while play goes on."};
  util::gauge_family stale_{"touchline_match_totals_stale", "1 while a match's totals are over 20 s old."};
  util::gauge_family lost_{"touchline_match_lost_impressions", "1 if a match may have lost impressions."};
};

}  // namespace touchline::admin
