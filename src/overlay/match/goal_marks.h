// Where the goals are, for a seek bar. A goal is placed when a seal first shows it or its new time, and its
// mark then passes from each seal to the next, with the banner queue (timed_figures.h).
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "model/match.pb.h"
#include "util/json.h"
#include "util/types.h"

namespace touchline::overlay {

/// Null for a seal that is not kept.
using seal_lookup = absl::FunctionRef<const model::seal*(std::uint32_t number)>;

/// `snapshot` is the tracker's, which has every incident.
void add_goal_marks(model::seal& sealed, const std::string& snapshot, const std::string& previous_figures,
                    seal_lookup kept);

/// In the order of their segments.
util::json goal_marks_json(const model::seal& sealed);

}  // namespace touchline::overlay
