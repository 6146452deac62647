#include "overlay/match/match_tracker.h"

#include <algorithm>

#include "overlay/input/event_content.h"
#include "overlay/input/plain_frame.h"
#include "overlay/match/incident_lists.h"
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

void keep_listed(incident_list& list, std::uint64_t previous_feed_seq) {
  int unlisted = std::max(list.size() - always_listed, 0);
  while (unlisted > 0 && list.Get(unlisted - 1).seq() > previous_feed_seq) {
    --unlisted;
  }
  list.DeleteSubrange(0, unlisted);
}

match_state derived(match_state state, match_phase phase = match_phase::running) {
  derive_from_incidents(state, phase);
  return state;
}

void keep_only_what_is_shown(match_state& state) {
  state.clear_periods();
  state.clear_as_reported();
  if (state.has_period()) {
    state.mutable_period()->clear_source();
  }
  for (incident_list* list : lists_of(state)) {
    std::ranges::for_each(*list, &incident::clear_source);
    std::ranges::for_each(*list, &incident::clear_earlier_players);
  }
}

}  // namespace

match_tracker::match_tracker() {
  state_.set_format(state_format);
  state_.mutable_home();
  state_.mutable_away();
}

std::optional<match_tracker> match_tracker::restore(std::string_view snapshot) {
  match_tracker resumed;
  if (!resumed.state_.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size())) ||
      resumed.state_.format() != state_format) {
    return std::nullopt;
  }
  list_present_period(resumed.state_);
  stamp_notices(resumed.state_);
  clear_derived(resumed.state_);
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
  if (content.period == period_state::first_half && !state_.has_period()) {
    kick_off(state_, next.time_ms);
  }
  const auto [began_ms, period_seq] = moment(state_.period().began_ms(), state_.period().seq());
  report_period(state_, {next.time_ms, first_seq}, content.period, content.source);
  if (period_seq == first_seq && state_.period().seq() == first_seq) {
    move_notices_with_period(state_, began_ms);
  }
  if (content.frame) {
    apply_frame(state_, next.time_ms, *content.frame);
  } else if (content.action) {
    incident& action = *content.action;
    action.set_seq(next.seq);
    action.set_time_ms(next.time_ms);
    action.set_source(content.source);
    if (action.type() == incident::goal) {
      content.own_goal ? action.set_own_goal(*content.own_goal) : judge_scorer(state_, action);
    }
  }
  if (content.amends != 0) {
    amend(state_, content.amends, std::move(content.action));
  } else if (content.action) {
    record(state_, *std::move(content.action));
  }
}

std::string match_tracker::figures(std::uint64_t previous_feed_seq) const {
  match_state shown = derived(state_);
  add_cards_and_kicks(shown);
  keep_only_what_is_shown(shown);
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
  match_state whole = derived(state_, match_phase::ended);
  add_cards_and_kicks(whole);
  match_state kept;
  kept.mutable_home()->set_goals(whole.home().goals());
  kept.mutable_away()->set_goals(whole.away().goals());
  if (whole.has_shootout()) {
    *kept.mutable_shootout() = whole.shootout();
  }
  return kept.SerializeAsString();
}

std::string match_tracker::snapshot() const {
  return derived(state_).SerializeAsString();
}

}  // namespace touchline::overlay
