// Keeps a match's goals, cards, substitutions, kicks and retractions in order of `seq`, and the counts that
// follow from them.
#pragma once

#include <cstdint>
#include <optional>

#include "overlay/state.pb.h"

namespace touchline::overlay {

void record(match_state& state, incident action);
/// Puts `action`, or nothing, in the place of the event `seq`. An incident that keeps its type keeps its
/// `seq`, and so is not news again. What was retracted stays so.
void amend(match_state& state, std::uint64_t seq, std::optional<incident> action);
/// The start of the shoot-out can join the feed behind its first kicks.
void recount_goals_as_kicks(match_state& state);
/// Undoes that once the period has been amended. A kick that was sent as a goal has `in_shootout`.
void recount_kicks_as_goals(match_state& state);

}  // namespace touchline::overlay
