#include "overlay/match/match_tracker.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include "overlay/input/event_content.h"
#include "overlay/input/plain_frame.h"
#include "overlay/match/incidents.h"
#include "overlay/match/match_clock.h"
#include "overlay/match/movement.h"
#include "overlay/match/notices.h"
#include "overlay/match/players.h"
#include "util/json.h"

namespace touchline::overlay {
namespace {

constexpr std::uint32_t state_format = 1;
constexpr int always_listed = 5;
/// For each side. The longest shoot-outs on record have had under 30.
constexpr int max_kicks_shown = 32;

using incident_list = google::protobuf::RepeatedPtrField<incident>;

void apply_period(match_state& state, period_state::kind period, millis time_ms, std::uint64_t seq) {
  if (seq < state.period().seq()) {
    return;  // it amends one that is over
  }
  if (period == period_state::first_half && !state.has_period()) {
    kick_off(state, time_ms);
  }
  begin_period(state, period, time_ms);
  state.mutable_period()->set_seq(seq);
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
  event_content content{.frame = read_plain_frame(next.canonical)};
  if (!content.frame) {
    content = read_content(util::parse_json(next.canonical).value_or(nullptr));
  }
  if (!content.error.empty()) {
    return;
  }
  const std::uint64_t first_seq = content.amends != 0 ? content.amends : next.seq;
  apply_notices(state_, content, next.time_ms, first_seq);
  if (content.frame) {
    apply_frame(state_, next.time_ms, *content.frame);
  } else if (content.period) {
    apply_period(state_, *content.period, next.time_ms, first_seq);
    if (content.amends == state_.period().seq()) {
      recount_kicks_as_goals(state_);
    }
    if (state_.period().name() == period_state::shootout) {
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
  }
  if (content.amends != 0) {
    amend(state_, content.amends, std::move(content.action));
  } else if (content.action) {
    record(state_, *std::move(content.action));
  }
}

std::string match_tracker::figures(std::uint64_t previous_feed_seq) const {
  match_state shown = state_;
  mark_second_yellows(*shown.mutable_incidents());
  count_card_colours(shown);
  total_kicks(shown);
  keep_notices_in_force(shown);
  auto& amendments = *shown.mutable_amendments();
  amendments.erase(amendments.begin(),
                   std::ranges::upper_bound(amendments, previous_feed_seq, {}, &amendment::seq));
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
