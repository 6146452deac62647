#include "overlay/match/incidents.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "overlay/match/match_clock.h"
#include "overlay/match/players.h"

namespace touchline::overlay {
namespace {

using incident_list = google::protobuf::RepeatedPtrField<incident>;

template <class Counters>
void add_to(Counters& counters, incident::kind type, int change) {
  const auto changed = [change](std::uint32_t count) {
    return static_cast<std::uint32_t>(std::max<std::int64_t>(std::int64_t{count} + change, 0));
  };
  if (type == incident::goal) {
    counters.set_goals(changed(counters.goals()));
  } else {
    counters.set_cards(changed(counters.cards()));
  }
}

void count(match_state& state, const incident& action, int change) {
  if (action.type() != incident::goal && action.type() != incident::card) {
    return;
  }
  if (team_state* team = team_of(state, action.team())) {
    add_to(*team, action.type(), change);
  }
  if (action.has_player() && !action.own_goal()) {
    add_to(player_named(state, action.player(), action.team()), action.type(), change);
  }
}

incident_list& list_for(match_state& state, incident::kind type) {
  if (type == incident::substitution) {
    return *state.mutable_substitutions();
  }
  return type == incident::shootout_kick ? *state.mutable_kicks() : *state.mutable_incidents();
}

/// The incident of which that event is a revision, or null.
incident* find_incident(match_state& state, std::uint64_t seq) {
  for (incident_list* list :
       {state.mutable_incidents(), state.mutable_substitutions(), state.mutable_kicks()}) {
    auto found = std::partition_point(list->begin(), list->end(),
                                      [seq](const incident& each) { return each.seq() < seq; });
    if (found != list->end() && found->seq() == seq) {
      return &*found;
    }
    if (!state.amendments().empty()) {
      found = std::find_if(list->begin(), list->end(), [seq](const incident& each) {
        return std::ranges::count(each.revisions(), seq) != 0;
      });
      if (found != list->end()) {
        return &*found;
      }
    }
  }
  return nullptr;
}

void set_retracted(match_state& state, incident& target, bool retracted) {
  if (target.retracted() != retracted) {
    target.set_retracted(retracted);
    count(state, target, retracted ? -1 : 1);
    retracted ? forget_sides(state, target) : note_sides(state, target);
  }
}

/// A retraction of anything but a standing goal, card, substitution or kick is listed, and changes nothing.
void cancel(match_state& state, incident& retraction) {
  incident* target = find_incident(state, retraction.ref());
  if (target != nullptr && target->type() != incident::retract && !target->retracted()) {
    set_retracted(state, *target, true);
    retraction.set_ref(target->seq());
    retraction.set_cancels(target->type());
    retraction.set_team(target->team());
  }
}

/// Many feeds report a scored kick of the shoot-out as a goal.
void take_for_kick(const match_state& state, incident& action) {
  if (action.type() == incident::goal && is_of_shootout(state, action.time_ms())) {
    action.set_type(incident::shootout_kick);
    action.set_scored(true);
    action.set_in_shootout(true);
    action.clear_own_goal();
  }
}

std::uint64_t first_seq(const incident& action) {
  return std::accumulate(action.revisions().begin(), action.revisions().end(), action.seq(),
                         std::ranges::min);
}

/// It has nothing to cancel, for now.
bool is_idle_retraction(const incident& action) {
  return action.type() == incident::retract && !action.has_cancels() && action.ref() < action.seq();
}

/// An incident is retracted for as long as any retraction names it, whichever of them is amended.
void apply_idle_retractions(match_state& state) {
  for (incident& each : *state.mutable_incidents()) {
    if (is_idle_retraction(each)) {
      cancel(state, each);
    }
  }
}

/// As if it had never been sent.
void erase_incident(match_state& state, incident& target) {
  if (incident* cancelled = target.has_cancels() ? find_incident(state, target.ref()) : nullptr) {
    set_retracted(state, *cancelled, false);
  }
  set_retracted(state, target, true);
  for (incident& each : *state.mutable_incidents()) {
    if (each.has_cancels() && each.ref() == target.seq()) {
      each.clear_cancels();
      each.set_ref(first_seq(target));
    }
  }
  incident_list& list = list_for(state, target.type());
  list.erase(std::ranges::find(list, target.seq(), &incident::seq));
}

}  // namespace

void record(match_state& state, incident action) {
  take_for_kick(state, action);
  note_sides(state, action);
  if (action.type() == incident::retract) {
    cancel(state, action);
  } else {
    count(state, action, 1);
  }
  incident_list& list = list_for(state, action.type());
  list.Add(std::move(action));
  for (int at = list.size() - 1; at > 0 && list[at - 1].seq() > list[at].seq(); --at) {
    list.SwapElements(at - 1, at);
  }
}

void amend(match_state& state, std::uint64_t seq, std::optional<incident> action) {
  incident* target = find_incident(state, seq);
  if (target == nullptr && !action) {
    return;
  }
  amendment& noted = *state.add_amendments();
  noted.set_seq(state.feed_seq());
  if (action) {
    take_for_kick(state, *action);
    action->add_revisions(target != nullptr ? target->seq() : seq);
    action->add_revisions(state.feed_seq());
  }
  if (target != nullptr) {
    const bool same_type = action && action->type() == target->type();
    if (same_type && target->has_cancels() &&
        find_incident(state, action->ref()) == find_incident(state, target->ref())) {
      target->add_revisions(state.feed_seq());
      return;
    }
    if (action) {
      action->mutable_revisions()->MergeFrom(target->revisions());
    }
    if (same_type) {
      action->set_seq(target->seq());
      action->set_in_shootout(target->in_shootout());
    }
    noted.set_of_incident(target->seq());
    erase_incident(state, *target);
  }
  if (action) {
    const std::uint64_t first = first_seq(*action);
    const auto precedes_it = [&](const incident& each) {
      return is_idle_retraction(each) && each.ref() == first && each.seq() < action->seq();
    };
    action->set_seq(std::ranges::any_of(state.incidents(), precedes_it) ? first : action->seq());
    record(state, *std::move(action));
  }
  apply_idle_retractions(state);
}

void recount_kicks_as_goals(match_state& state) {
  for (incident goal : std::vector(state.kicks().begin(), state.kicks().end())) {
    if (goal.in_shootout() && !is_of_shootout(state, goal.time_ms())) {
      erase_incident(state, *std::ranges::find(*state.mutable_kicks(), goal.seq(), &incident::seq));
      goal.set_type(incident::goal);
      goal.clear_retracted();
      goal.set_own_goal(is_own_goal(state, goal));
      amendment& noted = *state.add_amendments();
      noted.set_seq(state.feed_seq());
      noted.set_of_incident(goal.seq());
      record(state, std::move(goal));
    }
  }
  apply_idle_retractions(state);
}

void recount_goals_as_kicks(match_state& state) {
  incident_list& incidents = *state.mutable_incidents();
  const auto first = std::stable_partition(incidents.begin(), incidents.end(), [&](const incident& each) {
    return each.type() != incident::goal || each.retracted() || each.time_ms() <= state.period().began_ms();
  });
  const std::vector<incident> goals(first, incidents.end());
  incidents.erase(first, incidents.end());
  for (const incident& goal : goals) {
    count(state, goal, -1);
    record(state, goal);
  }
  std::sort(state.mutable_kicks()->begin(), state.mutable_kicks()->end(),
            [](const incident& a, const incident& b) { return a.seq() < b.seq(); });
}

}  // namespace touchline::overlay
