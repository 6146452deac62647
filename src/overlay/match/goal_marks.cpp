#include "overlay/match/goal_marks.h"

#include <algorithm>
#include <vector>

#include "overlay/state.pb.h"

namespace touchline::overlay {
namespace {

/// Own times jump at an encoder's outage, so it counts in segments' lengths only beyond the seals that are
/// kept.
std::uint32_t segment_at(millis time_ms, const model::seal& newest, seal_lookup kept) {
  const model::seal* oldest = &newest;
  while (oldest->time_ms() > time_ms && oldest->number() > 0 && kept(oldest->number() - 1) != nullptr) {
    oldest = kept(oldest->number() - 1);
  }
  const std::int64_t duration_ms = std::max(oldest->duration_ms(), 1U);
  const std::int64_t segments_ago = (oldest->time_ms() - time_ms + duration_ms - 1) / duration_ms;
  return oldest->number() - std::clamp<std::int64_t>(segments_ago, 0, oldest->number());
}

}  // namespace

void add_goal_marks(model::seal& sealed, const std::string& snapshot, const std::string& previous_figures,
                    seal_lookup kept) {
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
    const auto known = std::ranges::find(previous.goal_marks(), each.seq(), &goal_mark::seq);
    goal_mark& added = marks.emplace_back();
    added.set_seq(each.seq());
    const bool is_placed =
        known != previous.goal_marks().end() && (!known->has_time_ms() || known->time_ms() == each.time_ms());
    added.set_segment(is_placed ? known->segment() : segment_at(each.time_ms(), sealed, kept));
    added.set_time_ms(each.time_ms());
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
