// For comparing a seal's figures with a tracker's, which cannot place goals in segments.
#pragma once

#include "model/match.pb.h"
#include "overlay/state.pb.h"

namespace touchline::origin {

inline std::string unmarked_figures(const model::seal& sealed) {
  overlay::match_state state;
  state.ParseFromString(sealed.figures());
  state.clear_goal_marks();
  return state.SerializeAsString();
}

}  // namespace touchline::origin
