// Where a match's state keeps its incidents, and the numbers by which one is known.
#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "overlay/state.pb.h"

namespace touchline::overlay {

using incident_list = google::protobuf::RepeatedPtrField<incident>;

inline std::vector<incident_list*> lists_of(match_state& state) {
  return {state.mutable_incidents(), state.mutable_substitutions(), state.mutable_kicks()};
}

inline incident_list& list_for(match_state& state, incident::kind type) {
  if (type == incident::substitution) {
    return *state.mutable_substitutions();
  }
  return type == incident::shootout_kick ? *state.mutable_kicks() : *state.mutable_incidents();
}

inline std::uint64_t first_seq(const incident& action) {
  return std::accumulate(action.revisions().begin(), action.revisions().end(), action.seq(),
                         std::ranges::min);
}

inline std::uint64_t last_seq(const incident& action) {
  return std::accumulate(action.revisions().begin(), action.revisions().end(), action.seq(),
                         std::ranges::max);
}

}  // namespace touchline::overlay
