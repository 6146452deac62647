#include "overlay/match/repeated_reports.h"

#include <map>
#include <set>
#include <string_view>

#include "overlay/match/incident_lists.h"
#include "util/types.h"

namespace touchline::overlay {
namespace {

/// A desk stamps an incident when it has been typed in, so a supplier's own stamp can be this much earlier.
constexpr millis max_earlier_ms = 60'000;
/// For clocks that differ. A side cannot score again this soon.
constexpr millis max_later_ms = 15'000;

/// A report that leaves something out agrees with any that gives it.
bool agree(const std::string& one, const std::string& other) {
  return one.empty() || other.empty() || one == other;
}

bool agree_on_player(const incident& first, const incident& later) {
  const auto once_named = [](const incident& report, const incident& other) {
    return std::ranges::count(report.earlier_players(), other.player()) > 0;
  };
  return agree(first.player(), later.player()) || once_named(first, later) || once_named(later, first);
}

bool say_the_same(const incident& first, const incident& later) {
  // No side scores twice at once, whoever is said to have scored.
  const bool is_one_goal =
      first.type() == incident::goal && std::abs(later.time_ms() - first.time_ms()) <= max_later_ms;
  return first.type() == later.type() && first.team() == later.team() && first.scored() == later.scored() &&
         (is_one_goal || agree_on_player(first, later)) && agree(first.colour(), later.colour()) &&
         first.off() == later.off() && first.on() == later.on();
}

struct report_group {
  const incident* first;
  std::set<std::string_view> sources;
};

/// By the `seq` of each report that repeats an earlier one: that one's.
std::map<std::uint64_t, std::uint64_t> find_repeats(const incident_list& reports) {
  std::map<std::uint64_t, std::uint64_t> repeats;
  std::multimap<millis, report_group> by_stamp;
  for (const incident& each : reports) {
    if (each.source().empty() || each.type() == incident::retract) {
      continue;
    }
    const auto gap_ms = [&each](const report_group& to) {
      return std::abs(to.first->time_ms() - each.time_ms());
    };
    report_group* nearest = nullptr;
    const auto end = by_stamp.upper_bound(each.time_ms() + max_earlier_ms);
    for (auto at = by_stamp.lower_bound(each.time_ms() - max_later_ms); at != end; ++at) {
      report_group& group = at->second;
      if (!group.sources.contains(each.source()) && say_the_same(*group.first, each) &&
          (nearest == nullptr || gap_ms(group) < gap_ms(*nearest))) {
        nearest = &group;
      }
    }
    if (nearest == nullptr) {
      by_stamp.emplace(each.time_ms(), report_group{&each, {each.source()}});
    } else {
      nearest->sources.insert(each.source());
      repeats.emplace(each.seq(), nearest->first->seq());
    }
  }
  return repeats;
}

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
  into.set_time_ms(std::min(into.time_ms(), repeat.time_ms()));
}

incident& with_seq(incident_list& list, std::uint64_t seq) {
  return *std::ranges::lower_bound(list, seq, {}, &incident::seq);
}

}  // namespace

void note_earlier_players(incident& amended, const incident& before) {
  *amended.mutable_earlier_players() = before.earlier_players();
  if (!before.source().empty() && before.has_player() && before.player() != amended.player()) {
    amended.add_earlier_players(before.player());
  }
}

void merge_repeated_reports(match_state& state) {
  std::map<std::uint64_t, std::uint64_t> new_refs;
  for (incident_list* list : lists_of(state)) {
    const auto repeats = find_repeats(*list);
    if (!repeats.empty() && state.as_reported().empty()) {
      for (const incident_list* each : lists_of(state)) {
        state.mutable_as_reported()->MergeFrom(*each);
      }
    }
    for (const auto& [later, first] : repeats) {
      take_details(with_seq(*list, first), with_seq(*list, later));
      new_refs[first_seq(with_seq(*list, later))] = first_seq(with_seq(*list, first));
    }
    const auto is_repeat = [&repeats](const incident& each) { return repeats.contains(each.seq()); };
    list->erase(std::remove_if(list->begin(), list->end(), is_repeat), list->end());
  }
  for (incident& each : *state.mutable_incidents()) {
    if (const auto found = new_refs.find(each.ref()); found != new_refs.end()) {
      each.set_ref(found->second);
    }
  }
}

void unmerge_reports(match_state& state) {
  if (state.as_reported().empty()) {
    return;
  }
  std::ranges::for_each(lists_of(state), &incident_list::Clear);
  for (incident& each : std::exchange(*state.mutable_as_reported(), {})) {
    list_for(state, each.type()).Add(std::move(each));
  }
}

}  // namespace touchline::overlay
