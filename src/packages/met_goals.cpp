#include "packages/met_goals.h"

#include <algorithm>
#include <set>

namespace touchline::packages {

bool note_met_goals(model::catalogue& choices, const steered_rotation& state, const model::package& terms,
                    segment_number number) {
  std::set<std::uint32_t> newly_met;
  for (const model::package_entry& entry : terms.entries()) {
    if (const auto paced = state.goals().find(entry.sponsor());
        entry.goal() != 0 && paced != state.goals().end() && paced->second.counted() >= entry.goal()) {
      newly_met.insert(entry.sponsor());
    }
  }
  bool reopened = false;
  for (model::met_goal& each : *choices.mutable_met_goals()) {
    if (each.package() == state.rotation().package() && !each.has_end_segment() &&
        newly_met.erase(each.sponsor()) == 0) {
      each.set_end_segment(number);
      reopened = true;
    }
  }
  for (const std::uint32_t sponsor : newly_met) {
    model::met_goal& added = *choices.add_met_goals();
    added.set_package(state.rotation().package());
    added.set_sponsor(sponsor);
    added.set_first_segment(number);
  }
  return reopened || !newly_met.empty();
}

segment_number joined_replay(const model::catalogue& choices) {
  return after_the_end -
         std::ranges::count(choices.met_goals(), least_after_the_end, &model::met_goal::first_segment);
}

bool note_goals_met_in_replay(model::catalogue& choices, std::span<const std::uint64_t> counted) {
  const segment_number before = joined_replay(choices);
  for (const model::sponsor& record : choices.sponsor_records()) {
    for (const model::package_entry& entry : record.package().entries()) {
      const session_claims next{.joined = joined_replay(choices)};
      if (entry.goal() != 0 && entry.sponsor() < counted.size() && counted[entry.sponsor()] >= entry.goal() &&
          met_before_join(choices, record.index(), entry.sponsor(), next) == 0) {
        model::met_goal& added = *choices.add_met_goals();
        added.set_package(record.index());
        added.set_sponsor(entry.sponsor());
        added.set_first_segment(least_after_the_end);
        added.set_end_segment(next.joined);
      }
    }
  }
  return joined_replay(choices) != before;
}

segment_number met_before_join(const model::catalogue& choices, std::uint32_t package, std::uint32_t sponsor,
                               const session_claims& session) {
  for (const model::met_goal& each : choices.met_goals()) {
    if (each.package() == package && each.sponsor() == sponsor && session.joined >= each.first_segment() &&
        (!each.has_end_segment() || session.joined < each.end_segment())) {
      return each.first_segment();
    }
  }
  return 0;
}

}  // namespace touchline::packages
