// Who watched: what the ledger keeps of a session's viewer, and the lists that operators read of them.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "model/types.h"

namespace touchline::sessions {

/// Stands for a member who has been erased. It outranks every id, so no repair brings one back.
constexpr member_id erased_member = ~member_id{0};

struct viewer_profile {
  member_id member = 0;
  country_code country;
  std::uint16_t language = 0;  // that the session joined with

  [[nodiscard]] bool empty() const { return member == 0; }
  /// 0 if that is not known.
  [[nodiscard]] member_id known_member() const { return member == erased_member ? 0 : member; }
  bool operator==(const viewer_profile&) const = default;
};

/// Edges disagree only about a viewer who has crossed a border, and then any rule will do that is the same
/// everywhere.
inline viewer_profile merged(const viewer_profile& a, const viewer_profile& b) {
  return {std::max(a.member, b.member),
          {std::max(a.country.letters, b.country.letters)},
          std::max(a.language, b.language)};
}

/// As it is, it asks for every session that has a profile or an impression.
struct audience_query {
  member_id member = 0;                  // only that member's
  std::optional<std::uint16_t> sponsor;  // only those that were shown it, with their counts
  std::vector<segment_number> cuts;      // in order: each begins a new span of the counts
};

struct audience_entry {
  session_id session;
  viewer_profile viewer;
  bool ended = false;
  // Of the query's sponsor, by span. Zeros at the end are left out.
  std::vector<std::uint32_t> impressions;
  std::vector<std::uint32_t> delivered;  // and not acknowledged
};

struct audience_page {
  std::vector<audience_entry> sessions;
  std::vector<std::uint64_t> stretches;  // their impressions of the query's sponsor, by stretch
  std::optional<std::uint64_t> next;     // the next page's cursor
};

/// Nothing means that a shard did not answer.
using audience_callback = std::function<void(std::optional<std::vector<audience_entry>>)>;

}  // namespace touchline::sessions
