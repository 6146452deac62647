#include "overlay/match/match_tracker.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include "overlay/input/event_content.h"
#include "overlay/match/match_clock.h"
#include "overlay/match/movement.h"
#include "overlay/match/players.h"
#include "util/json.h"

namespace touchline::overlay {
namespace {

constexpr std::uint32_t state_format = 1;
constexpr int always_listed = 5;
/// For each side. The longest shoot-outs on record have had under 30.
constexpr int max_kicks_shown = 32;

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

/// A retraction of anything but a standing goal, card, substitution or kick is listed, and changes nothing.
void cancel(match_state& state, incident& retraction) {
  for (incident_list* list :
       {state.mutable_incidents(), state.mutable_substitutions(), state.mutable_kicks()}) {
    const auto target = std::partition_point(
        list->begin(), list->end(), [&](const incident& each) { return each.seq() < retraction.ref(); });
    if (target != list->end() && target->seq() == retraction.ref() && target->type() != incident::retract &&
        !target->retracted()) {
      target->set_retracted(true);
      retraction.set_cancels(target->type());
      retraction.set_team(target->team());
      count(state, *target, -1);
      forget_sides(state, *target);
    }
  }
}

/// Many feeds report a scored kick of the shoot-out as a goal.
void record(match_state& state, incident action) {
  if (action.type() == incident::goal && is_of_shootout(state, action.time_ms())) {
    action.set_type(incident::shootout_kick);
    action.set_scored(true);
    action.clear_own_goal();
  }
  note_sides(state, action);
  if (action.type() == incident::retract) {
    cancel(state, action);
  } else {
    count(state, action, 1);
  }
  incident_list& list = list_for(state, action.type());
  list.Add(std::move(action));
}

/// The start of the shoot-out can join the feed behind its first kicks.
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

/// Worked out afresh for each seal, because retracting a first yellow card undoes the second. By Law 10, a
/// caution is not carried into the shoot-out.
void mark_second_yellows(incident_list& incidents) {
  std::set<std::tuple<side, std::string, bool>> booked;
  for (incident& each : incidents) {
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
    if (card.has_player()) {
      add(player_named(state, card.player(), card.team()));
    }
  }
}

void total_kicks(match_state& state) {
  for (const incident& kick : state.kicks()) {
    shootout_score& score = *state.mutable_shootout();
    if (kick.retracted()) {
      continue;
    }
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

void keep_listed(incident_list& list, std::uint64_t previous_feed_seq) {
  int unlisted = std::max(list.size() - always_listed, 0);
  while (unlisted > 0 && list.Get(unlisted - 1).seq() > previous_feed_seq) {
    --unlisted;
  }
  list.DeleteSubrange(0, unlisted);
}

}  // namespace

match_tracker::match_tracker() {
  state_.set_format(state_format);
}

std::optional<match_tracker> match_tracker::restore(std::string_view snapshot) {
  match_tracker resumed;
  if (!resumed.state_.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size())) ||
      resumed.state_.format() != state_format) {
    return std::nullopt;
  }
  return resumed;
}

void match_tracker::apply(const event& next) {
  state_.set_feed_seq(next.seq);
  event_content content = read_content(util::parse_json(next.canonical).value_or(nullptr));
  if (!content.error.empty()) {
    return;
  }
  if (content.frame) {
    apply_frame(state_, next.time_ms, *content.frame);
  } else if (content.period) {
    if (*content.period == period_state::first_half && !state_.has_period()) {
      kick_off(state_, next.time_ms);
    }
    begin_period(state_, *content.period, next.time_ms);
    if (*content.period == period_state::shootout) {
      recount_goals_as_kicks(state_);
    }
  } else if (content.action) {
    incident& action = *content.action;
    action.set_seq(next.seq);
    action.set_time_ms(next.time_ms);
    action.set_own_goal(action.type() == incident::goal &&
                        content.own_goal.value_or(is_own_goal(state_, action)));
    action.set_in_shootout(action.type() == incident::card &&
                           state_.period().name() == period_state::shootout);
    record(state_, std::move(action));
  }
}

std::string match_tracker::figures(std::uint64_t previous_feed_seq) const {
  match_state shown = state_;
  mark_second_yellows(*shown.mutable_incidents());
  count_card_colours(shown);
  total_kicks(shown);
  keep_listed(*shown.mutable_incidents(), previous_feed_seq);
  for (incident_list* list : {shown.mutable_substitutions(), shown.mutable_kicks()}) {
    list->erase(std::remove_if(list->begin(), list->end(), std::mem_fn(&incident::retracted)), list->end());
    keep_listed(*list, previous_feed_seq);
  }
  for (player_state& player : *shown.mutable_players()) {
    player.clear_step();
    player.clear_timed_runs();
  }
  return shown.SerializeAsString();
}

std::string match_tracker::result() const {
  match_state kept;
  kept.mutable_home()->set_goals(state_.home().goals());
  kept.mutable_away()->set_goals(state_.away().goals());
  *kept.mutable_kicks() = state_.kicks();
  total_kicks(kept);
  kept.clear_kicks();
  return kept.SerializeAsString();
}

std::string match_tracker::snapshot() const {
  return state_.SerializeAsString();
}

}  // namespace touchline::overlay
