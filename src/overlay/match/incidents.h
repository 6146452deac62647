// A match's goals, cards, substitutions, kicks and retractions. They are kept as last reported, in order of
// `seq`. All that follows from them is derived afresh, by their stamps, so the order in which they arrived
// makes no difference.
#pragma once

#include <cstdint>
#include <optional>

#include "overlay/state.pb.h"

namespace touchline::overlay {

// These three take a state that has nothing derived.

/// For a goal that does not say whether it is an own goal. A shirt number is judged once, as it is reported,
/// since the other side may bring on a player with that number later.
void judge_scorer(match_state& state, incident& goal);
void record(match_state& state, incident action);
/// Puts `action`, or nothing, in the place of the event `seq`. An incident that keeps its type keeps its
/// `seq`, and so is not news again.
void amend(match_state& state, std::uint64_t seq, std::optional<incident> action);

enum class match_phase : std::uint8_t { running, ended };

/// Works out which reports are of one incident, what is retracted, which goals are own goals or kicks,
/// players' sides, and the counts.
void derive_from_incidents(match_state& state, match_phase phase);
/// Undoes that.
void clear_derived(match_state& state);

/// To a derived state, adds what only a seal's figures have: the colours of cards, and the shoot-out's score.
void add_cards_and_kicks(match_state& state);

}  // namespace touchline::overlay
