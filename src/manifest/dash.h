// Prints a presentation and its lists of segments as a DASH manifest. Its periods are the same for many
// viewers, and only its head, its tail and its licence's URL are a session's own.
//
// - A match is one period. A discontinuity starts another, since a Representation has one init. So does the
// end of a run of lost segments, since a period's numbers are consecutive.
// - Its clock is the match's, which stops during an outage as the timeline does. So the live edge is always
//   where a player works out that it must be.
#pragma once

#include <string>
#include <vector>

#include "manifest/presentation.h"
#include "manifest/segment_list.h"

namespace touchline::manifest {

struct dash_options {
  viewer_wishes viewer;
  /// Every seal that the match holds, and not only the newest.
  bool lists_all = false;
  /// Any rendition's segments can be played with another's init.
  bool shares_inits = false;
  /// The player can change period and rendition. If inits are shared, a full edge may send it a lower one.
  bool follows_periods = true;
  /// Commentaries other than the default are asked for with `alternative=1`.
  bool marks_alternatives = false;
  /// Renditions of one H.264 profile all state the highest of their levels.
  bool states_one_level = false;
  /// The timeline only counts segments from 0, for a player that takes a place in it for a number.
  bool counts_segments = false;
  /// Even one that has nothing to play is listed.
  bool keeps_empty_tracks = false;
  /// If the match has ended, the first listed segment is at time 0. Not for a player that saw it live.
  bool starts_at_zero = false;
};

struct dash_body {
  /// To be joined by dash_licence().
  std::vector<std::string> pieces;
  track_selection offered;
  std::uint64_t written_tracks = 0;  // a bit for each of those that has a Representation
  bool ended = false;
  millis epoch_ms = 0;
  millis start_ms = 0;  // these two are since then: of the first listed segment, and of the last one's end
  millis end_ms = 0;
  millis outages_ms = 0;  // by which the match's clock has fallen behind
  millis segment_ms = 0;
};

/// Nothing unless the newest seal has a period.
std::optional<dash_body> dash_periods(const feed::match& match, const dash_options& options = {});

struct dash_session {
  /// As in playlist_urls.
  std::vector<std::string> urls;
  std::string query;          // with which to reload
  millis waited_ms = 0;       // since the newest segment came
  segment_number behind = 0;  // how many segments from the newest it is to play, if it has rewound
};

std::string dash_head(const dash_body& body, const dash_session& session);
std::string dash_licence(const dash_session& session);
std::string dash_tail(const model::seal& newest, const dash_session& session);

/// The time by the match's clock, that long after its newest segment came.
std::string dash_clock(const model::seal& newest, millis waited_ms);

}  // namespace touchline::manifest
