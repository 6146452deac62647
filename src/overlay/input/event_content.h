// What an event says. Validation and the tracker share this one reader, so they cannot disagree.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "overlay/state.pb.h"
#include "util/json.h"

namespace touchline::overlay {

/// The origin adds this member to a named event as it stores it. The tracker reads it in place of "source",
/// so that events which were stored without it keep their meaning.
constexpr const char* stored_source_key = "touchline_source";

struct player_position {
  std::string id;
  side team = no_side;
  spot at;
};

struct tracking_frame {
  std::optional<spot> ball;
  std::vector<player_position> players;
};

/// An event of an unknown type has none of these.
struct event_content {
  std::optional<tracking_frame> frame;
  std::optional<incident> action;  // without its seq and time
  std::optional<bool> own_goal;    // if a goal says whether it is one
  std::optional<period_state::kind> period;
  std::optional<std::uint32_t> added_minutes;
  std::optional<bool> var_is_running;
  std::vector<supplied_figure> figures;
  std::vector<lower_third> lower_thirds;  // one at most
  std::uint64_t amends = 0;               // the `seq` of an earlier revision, whatever the type
  /// Empty for a feed that numbers its events, and for events that releases before 0.8.0 stored.
  std::string source;
  std::string error;       // if not empty, the others mean nothing
  bool is_glitch = false;  // the error is only in what a tracker measured
};

/// Nothing if it is too far from the centre spot.
std::optional<spot> spot_at(double x_m, double y_m);

event_content read_content(const util::json& object);

}  // namespace touchline::overlay
