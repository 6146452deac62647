#include "overlay/match/goal_marks.h"

#include <algorithm>
#include <vector>

#include "overlay/state.pb.h"

namespace touchline::overlay {

void add_goal_marks(model::seal& sealed, const std::string& snapshot, const std::string& previous_figures) {
  constexpr std::size_t max_marks = 100;
  match_state state;
  match_state previous;
  state.ParseFromString(snapshot);
  previous.ParseFromString(previous_figures);
  std::vector<goal_mark> marks;
  for (const incident& each : state.incidents()) {
    if (each.type() != incident::goal || each.retracted() || marks.size() == max_marks) {
      continue;
    }
    const std::int64_t duration_ms = std::max(sealed.duration_ms(), 1U);
    const std::int64_t segments_ago = (sealed.time_ms() - each.time_ms() + duration_ms - 1) / duration_ms;
    const auto known = std::ranges::find(previous.goal_marks(), each.seq(), &goal_mark::seq);
    goal_mark& added = marks.emplace_back();
    added.set_seq(each.seq());
    added.set_segment(known != previous.goal_marks().end()
                          ? known->segment()
                          : sealed.number() - std::clamp<std::int64_t>(segments_ago, 0, sealed.number()));
    added.set_team(each.team());
  }
  std::ranges::stable_sort(marks, {}, &goal_mark::segment);
  match_state more;
  more.mutable_goal_marks()->Assign(marks.begin(), marks.end());
  more.AppendToString(sealed.mutable_figures());
}

util::json goal_marks_json(const model::seal& sealed) {
  match_state state;
  state.ParseFromString(sealed.figures());
  util::json goals = util::json::array();
  for (const goal_mark& mark : state.goal_marks()) {
    util::json& goal = goals.emplace_back(util::json{{"segment", mark.segment()}});
    if (mark.team() != no_side) {
      goal["team"] = mark.team() == home_side ? "home" : "away";
    }
  }
  return goals;
}

}  // namespace touchline::overlay
