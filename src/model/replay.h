// A match with `rewind_s` can be watched until it is deleted, but its bill becomes final an hour after its
// end. Sessions that join later belong to a *replay bill*. To the ledger that is a match like any other, with
// an id, an end and totals of its own. It has the catalogue and the last seal of the match that it bills for.
#pragma once

#include <string>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::model {

constexpr std::uint32_t min_rewind_s = 300;
constexpr std::uint32_t max_rewind_s = 86'400;

inline bool has_archive(const match_info& match) {
  return match.choices().rewind_s() != 0 && !match.deleted();
}

/// It has ended, and those who join it start from its beginning.
inline bool is_replay(const match_info& match) {
  return has_archive(match) && match.ended_ms() != 0;
}

/// Whether heartbeats name it although it has ended, so that no edge can miss a change to its rights.
inline bool is_replay_with_rights(const match_info& match) {
  return is_replay(match) && match.replay_of() == 0 && match.choices().has_rights();
}

inline std::uint64_t rewind_ms(const match_info& match) {
  return std::uint64_t{match.choices().rewind_s()} * 1000;
}

/// The match whose archive has this one's video.
inline match_id watched_match(const match_info& match) {
  return match.replay_of() != 0 ? match.replay_of() : match.id();
}

/// An edge also knows a match's newest replay bill by this name, which no match can have.
inline std::string newest_bill_alias(match_id watched) {
  return "/" + std::to_string(watched);
}

}  // namespace touchline::model
