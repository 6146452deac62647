#include "overlay/match/incidents.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include "overlay/match/incident_lists.h"
#include "overlay/match/match_clock.h"
#include "overlay/match/players.h"
#include "overlay/match/repeated_reports.h"
#include "overlay/match/report_pairing.h"

namespace touchline::overlay {
namespace {

/// For each side. The longest shoot-outs on record have had under 30.
constexpr int max_kicks_shown = 32;

std::vector<std::reference_wrapper<incident>> in_time_order(const std::vector<incident_list*>& lists) {
  std::vector<std::reference_wrapper<incident>> all;
  for (incident_list* list : lists) {
    all.insert(all.end(), list->begin(), list->end());
  }
  std::ranges::sort(all, {}, [](const incident& each) { return moment_of(each); });
  return all;
}

/// The incident of which that event is a revision, or null.
incident* find_incident(match_state& state, std::uint64_t seq) {
  for (incident_list* list : lists_of(state)) {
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

/// Visits each retraction that names an incident reported before it, with that incident.
void for_each_retraction(match_state& state, const auto& visit) {
  absl::flat_hash_map<std::uint64_t, incident*> by_seq;
  const auto all = in_time_order(lists_of(state));
  for (incident& each : all) {
    by_seq[each.seq()] = &each;
    by_seq[first_seq(each)] = &each;
  }
  for (incident& each : all) {
    if (each.type() == incident::retract && each.ref() < last_seq(each) && by_seq.contains(each.ref())) {
      visit(each, *by_seq[each.ref()]);
    }
  }
}

/// A retraction of anything but a standing goal, card, substitution or kick is listed, and changes nothing.
void cancel(incident& retraction, incident& target) {
  if (target.type() != incident::retract && !target.retracted()) {
    target.set_retracted(true);
    retraction.set_ref(target.seq());
    retraction.set_cancels(target.type());
    retraction.set_team(target.team());
  }
}

/// Moves those whose type has become `type` to its list.
void refile(match_state& state, incident_list& from, incident::kind type) {
  incident_list& to = list_for(state, type);
  for (incident& each : std::exchange(from, {})) {
    (each.type() == type ? to : from).Add(std::move(each));
  }
  std::sort(to.pointer_begin(), to.pointer_end(),
            [](const incident* a, const incident* b) { return a->seq() < b->seq(); });
}

/// Corrections are often stamped when they are sent, so an incident is as early as any of its revisions.
moment earliest_moment(const incident& action) {
  const moment own = moment_of(action);
  return action.has_earliest_ms() ? std::min(own, moment(action.earliest_ms(), first_seq(action))) : own;
}

/// `seq` is that of the incident, or of the amendment that deleted it.
std::optional<millis> earliest_of_deleted(const match_state& state, std::uint64_t seq) {
  const auto found = std::ranges::find_if(state.amendments(), [seq](const amendment& each) {
    return each.has_earliest_ms() && (each.seq() == seq || each.of_incident() == seq);
  });
  return found == state.amendments().end() ? std::nullopt : std::optional<millis>(found->earliest_ms());
}

/// How many goals and kicks are stamped between these moments, beyond those that may correct earlier ones.
std::ptrdiff_t attempts_between(match_state& state, moment whistle, std::optional<moment> end) {
  std::ptrdiff_t attempts = 0;
  for (const incident& each : in_time_order({state.mutable_incidents(), state.mutable_kicks()})) {
    const bool is_later = moment_of(each) > whistle && (!end || moment_of(each) < *end);
    if (each.type() == incident::retract) {
      attempts -= is_later || (each.seq() > whistle.second && each.ref() < whistle.second) ? 1 : 0;
    } else if (each.type() != incident::card && is_later) {
      attempts += earliest_moment(each) > whistle ? 1 : 0;
    }
  }
  return attempts - std::ranges::count_if(state.amendments(), [&](const amendment& each) {
           return each.seq() > whistle.second && each.of_incident() != 0 &&
                  each.of_incident() < whistle.second && find_incident(state, each.of_incident()) == nullptr;
         });
}

/// Whether the only goal since the whistle is the first kick. If a desk sent it, it is a winner that the
/// supplier missed, stamped as it was entered. So it is if a period follows, since no shoot-out has only one
/// kick.
bool has_first_kick(const match_state& state, moment whistle) {
  const auto is_late_goal = [whistle](const incident& each) {
    return each.type() == incident::goal && earliest_moment(each) > whistle;
  };
  if (std::ranges::count_if(state.incidents(), is_late_goal) != 1) {
    return false;
  }
  const incident& goal = *std::ranges::find_if(state.incidents(), is_late_goal);
  return moment_of(goal) > moment(state.period().began_ms(), state.period().seq()) &&
         std::ranges::count(state.periods(), goal.source(), &period_state::source) > 0;
}

/// The whistle, or a desk's goal that is alone in the minute after it. That is the last goal of play, stamped
/// as it was entered, since a shoot-out takes longer to begin.
moment end_of_play(match_state& state, moment whistle) {
  auto soon_after = in_time_order({state.mutable_incidents(), state.mutable_kicks()});
  std::erase_if(soon_after, [whistle](const incident& each) {
    return each.type() == incident::card || each.type() == incident::retract ||
           earliest_moment(each) < whistle || earliest_moment(each).first > whistle.first + max_typing_ms;
  });
  const auto is_by_hand = [&state](const incident& each) {
    return each.type() == incident::goal && !each.source().empty() &&
           std::ranges::count(state.periods(), each.source(), &period_state::source) == 0;
  };
  return soon_after.size() == 1 && is_by_hand(soon_after[0]) ? earliest_moment(soon_after[0]) : whistle;
}

/// A feed that reports scored kicks as goals need not say that the shoot-out has begun, since only kicks can
/// follow extra time. But the goals of a feed that reports at least as many scored kicks as such were
/// only entered late.
std::optional<moment> unstated_start(match_state& state, match_phase phase, merge_findings merged) {
  const std::optional<moment> whistle = end_of_extra_time(state);
  if (!whistle) {
    return std::nullopt;
  }
  const std::optional<moment> end = shootout_start(state);
  const std::ptrdiff_t attempts = attempts_between(state, *whistle, end);
  const std::ptrdiff_t goals = attempts - std::ranges::count_if(state.kicks(), [&](const incident& kick) {
                                 return !end || moment_of(kick) < *end;
                               });
  const std::ptrdiff_t scored = std::ranges::count_if(state.kicks(), &incident::scored);
  const bool opens =
      attempts == 1 && !end && phase == match_phase::running && has_first_kick(state, *whistle);
  const bool has_begun =
      (merged.kicks_come_as_goals && !end) || ((attempts > 1 || opens) && (scored == 0 || goals > scored));
  return has_begun ? std::optional(end_of_play(state, *whistle)) : std::nullopt;
}

/// Many feeds report a scored kick of the shoot-out as a goal.
void mark_shootout(match_state& state, moment start, moment (*when)(const incident&)) {
  for (incident& each : *state.mutable_incidents()) {
    each.set_in_shootout(each.type() != incident::retract && when(each) > start);
    if (each.in_shootout() && each.type() == incident::goal) {
      each.set_type(incident::shootout_kick);
      each.set_scored(true);
    }
  }
  refile(state, *state.mutable_incidents(), incident::shootout_kick);
}

void count(match_state& state, const incident& action) {
  const auto add_to = [is_goal = action.type() == incident::goal](auto& counters) {
    is_goal ? counters.set_goals(counters.goals() + 1) : counters.set_cards(counters.cards() + 1);
  };
  if (team_state* team = team_of(state, action.team())) {
    add_to(*team);
  }
  if (player_state* player =
          action.own_goal() ? nullptr : player_named(state, action.player(), action.team())) {
    add_to(*player);
  }
}

/// By Law 10, a caution is not carried into the shoot-out.
void mark_second_yellows(incident_list& incidents) {
  std::set<std::tuple<side, std::string, bool>> booked;
  for (incident& each : in_time_order({&incidents})) {
    const bool counts = each.colour() == "yellow" && each.has_player() && !each.retracted();
    each.set_second_yellow(
        each.colour() == "second_yellow" ||
        (counts && !booked.emplace(each.team(), each.player(), each.in_shootout()).second));
  }
}

/// A second yellow card counts as red, unless the feed has also sent the red card that follows it.
void count_card_colours(match_state& state) {
  std::set<std::pair<side, std::string>> sent_off;
  for (const incident& each : state.incidents()) {
    if (each.colour() == "red" && !each.retracted()) {
      sent_off.emplace(each.team(), each.player());
    }
  }
  for (const incident& card : state.incidents()) {
    if (card.type() != incident::card || card.retracted()) {
      continue;
    }
    const bool red =
        card.colour() == "red" ||
        (card.second_yellow() && (!card.has_player() || sent_off.emplace(card.team(), card.player()).second));
    const bool other = !red && !card.second_yellow() && card.colour() != "yellow";
    const auto add = [&](auto& counters) {
      counters.set_red_cards(counters.red_cards() + (red ? 1 : 0));
      counters.set_other_cards(counters.other_cards() + (other ? 1 : 0));
    };
    add(*team_of(state, card.team()));
    if (player_state* player = player_named(state, card.player(), card.team())) {
      add(*player);
    }
  }
}

void total_kicks(match_state& state) {
  for (incident& kick : in_time_order({state.mutable_kicks()})) {
    if (kick.retracted()) {
      continue;
    }
    kick.clear_own_goal();
    shootout_score& score = *state.mutable_shootout();
    if (kick.scored()) {
      kick.team() == home_side ? score.set_home(score.home() + 1) : score.set_away(score.away() + 1);
    }
    auto& outcomes = kick.team() == home_side ? *score.mutable_home_kicks() : *score.mutable_away_kicks();
    if (outcomes.size() == max_kicks_shown) {
      outcomes.erase(outcomes.begin());
    }
    outcomes.Add(kick.scored());
  }
}

}  // namespace

void judge_scorer(match_state& state, incident& goal) {
  const auto names_him = [&goal](const incident& each) {
    return each.team() == goal.team() && !each.own_goal() && each.time_ms() <= goal.time_ms() &&
           (each.player() == goal.player() || each.on() == goal.player());
  };
  const auto has_him = [&](const incident_list* list) { return std::ranges::any_of(*list, names_him); };
  goal.set_may_be_own_goal(!is_shirt_number(goal.player()));
  goal.set_own_goal(!goal.may_be_own_goal() && is_own_goal(state, goal) &&
                    std::ranges::none_of(lists_of(state), has_him));
}

void record(match_state& state, incident action) {
  if (const incident* target =
          action.type() == incident::retract ? find_incident(state, action.ref()) : nullptr) {
    action.set_ref(first_seq(*target));
  }
  incident_list& list = list_for(state, action.type());
  list.Add(std::move(action));
  for (int at = list.size() - 1; at > 0 && list[at - 1].seq() > list[at].seq(); --at) {
    list.SwapElements(at - 1, at);
  }
}

void amend(match_state& state, std::uint64_t seq, std::optional<incident> action) {
  const incident* target = find_incident(state, seq);
  if (target == nullptr && !action) {
    return;
  }
  const std::optional<millis> earliest_ms =
      target != nullptr ? earliest_moment(*target).first : earliest_of_deleted(state, seq);
  amendment& noted = *state.add_amendments();
  noted.set_seq(state.feed_seq());
  if (earliest_ms) {
    noted.set_earliest_ms(*earliest_ms);
  }
  if (earliest_ms && action) {
    action->set_earliest_ms(*earliest_ms);
  }
  if (action) {
    action->add_revisions(target != nullptr ? target->seq() : seq);
    action->add_revisions(state.feed_seq());
  }
  if (target != nullptr) {
    if (action) {
      action->mutable_revisions()->MergeFrom(target->revisions());
      note_earlier_players(*action, *target);
      action->set_seq(action->type() == target->type() ? target->seq() : action->seq());
    }
    noted.set_of_incident(target->seq());
    incident_list& list = list_for(state, target->type());
    list.erase(std::ranges::find(list, target->seq(), &incident::seq));
  }
  if (action) {
    const std::uint64_t first = first_seq(*action);
    const auto retracts_it = [&](const incident& each) {
      return each.ref() == first && each.seq() < action->seq();
    };
    action->set_seq(std::ranges::any_of(state.incidents(), retracts_it) ? first : action->seq());
    record(state, *std::move(action));
  }
}

void derive_from_incidents(match_state& state, match_phase phase) {
  const merge_findings merged = merge_repeated_reports(state);
  if (const std::optional<moment> whistle = unstated_start(state, phase, merged)) {
    mark_shootout(state, *whistle, earliest_moment);
  } else if (const std::optional<moment> start = shootout_start(state)) {
    mark_shootout(state, *start, moment_of);
  }
  for_each_retraction(state, cancel);
  auto standing = in_time_order(lists_of(state));
  std::erase_if(standing, std::mem_fn(&incident::retracted));
  for (const incident& each : standing) {
    note_sides(state, each);
  }
  for (incident& each : in_time_order({state.mutable_incidents()})) {
    if (each.may_be_own_goal()) {
      each.set_own_goal(is_own_goal(state, each));
    }
    if (each.type() != incident::retract && !each.retracted()) {
      count(state, each);
    }
  }
}

void clear_derived(match_state& state) {
  for_each_retraction(state, [](incident& retraction, const incident& target) {
    retraction.set_ref(first_seq(target));
    retraction.clear_cancels();
    retraction.clear_team();
  });
  for (incident& each : in_time_order(lists_of(state))) {
    if (each.type() == incident::shootout_kick && each.in_shootout() && each.scored()) {
      each.set_type(incident::goal);
      each.clear_scored();
    }
    each.set_own_goal(each.own_goal() && !each.may_be_own_goal());
    each.clear_in_shootout();
    each.clear_retracted();
  }
  refile(state, *state.mutable_kicks(), incident::goal);
  unmerge_reports(state);
  for (team_state* team : {state.mutable_home(), state.mutable_away()}) {
    team->clear_goals();
    team->clear_cards();
  }
  keep_only_tracking(state);
}

void add_cards_and_kicks(match_state& state) {
  mark_second_yellows(*state.mutable_incidents());
  count_card_colours(state);
  total_kicks(state);
}

}  // namespace touchline::overlay
