// Where the goals are, for a seek bar. A goal is placed when a seal first shows it, and its mark then passes
// from each seal to the next, with the banner queue (timed_figures.h).
#pragma once

#include <string>

#include "model/match.pb.h"
#include "util/json.h"

namespace touchline::overlay {

/// `snapshot` is the tracker's, which has every incident.
void add_goal_marks(model::seal& sealed, const std::string& snapshot, const std::string& previous_figures);

/// In the order of their segments.
util::json goal_marks_json(const model::seal& sealed);

}  // namespace touchline::overlay
