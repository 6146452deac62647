#include "overlay/match/repeated_reports.h"

#include <map>

#include "overlay/match/incident_lists.h"
#include "overlay/match/report_pairing.h"

namespace touchline::overlay {
namespace {

/// It takes the earlier stamp, and the details of whichever was sent or amended last.
void take_details(incident& into, const incident& repeat) {
  const bool is_newer = last_seq(repeat) > last_seq(into);
  if (repeat.has_player() && (is_newer || !into.has_player())) {
    into.set_player(repeat.player());
    into.set_own_goal(repeat.own_goal());
    into.set_may_be_own_goal(repeat.may_be_own_goal());
  }
  if (!into.has_colour() && repeat.has_colour()) {
    into.set_colour(repeat.colour());
  }
  if (repeat.type() == incident::shootout_kick) {
    into.set_type(repeat.type());
    into.set_scored(repeat.scored());
  }
  into.set_time_ms(std::min(into.time_ms(), repeat.time_ms()));
}

void refill_lists(match_state& state, incident_list incidents) {
  std::sort(incidents.pointer_begin(), incidents.pointer_end(),
            [](const incident* a, const incident* b) { return a->seq() < b->seq(); });
  std::ranges::for_each(lists_of(state), &incident_list::Clear);
  for (incident& each : incidents) {
    list_for(state, each.type()).Add(std::move(each));
  }
}

}  // namespace

void note_earlier_players(incident& amended, const incident& before) {
  *amended.mutable_earlier_players() = before.earlier_players();
  if (!before.source().empty() && before.has_player() && before.player() != amended.player()) {
    amended.add_earlier_players(before.player());
  }
}

merge_findings merge_repeated_reports(match_state& state) {
  const auto groups = pair_reports(state);
  if (groups.empty()) {
    return {};
  }
  merge_findings found;
  incident_list merged;
  std::map<std::uint64_t, std::uint64_t> new_refs;
  for (const auto& group : groups) {
    incident& whole = *merged.Add() = *group.front();
    for (const incident* report : group) {
      found.kicks_come_as_goals |= report->type() != whole.type();
      take_details(whole, *report);
      // Only what no supplier has reported is taken to have been entered by hand.
      if (std::ranges::count(state.periods(), report->source(), &period_state::source) > 0) {
        whole.set_source(report->source());
      }
      new_refs[first_seq(*report)] = first_seq(whole);
    }
  }
  for (const incident_list* list : lists_of(state)) {
    state.mutable_as_reported()->MergeFrom(*list);
    std::ranges::copy_if(*list, google::protobuf::RepeatedPtrFieldBackInserter(&merged),
                         [&](const incident& each) { return !new_refs.contains(first_seq(each)); });
  }
  for (incident& each : merged) {
    if (const auto renamed = new_refs.find(each.ref()); renamed != new_refs.end()) {
      each.set_ref(renamed->second);
    }
  }
  refill_lists(state, std::move(merged));
  return found;
}

void unmerge_reports(match_state& state) {
  if (!state.as_reported().empty()) {
    refill_lists(state, std::exchange(*state.mutable_as_reported(), {}));
  }
}

}  // namespace touchline::overlay
