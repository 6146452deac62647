// The small value types of matches and sessions.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <utility>
#include <vector>

#include "model/country.h"
#include "model/sponsor_filter.h"
#include "util/types.h"

namespace touchline {

/// Given by the origins when a match is created. Never 0 and never reused.
using match_id = std::uint32_t;
using segment_number = std::uint32_t;
/// An index into a seal's tracks.
using track_id = std::uint16_t;

constexpr millis segment_period_ms = 2000;

/// In place of a sponsor's index.
constexpr std::uint16_t no_sponsor = 0xffff;

/// When a viewer has the cards in the picture: always, around incidents and cues, or never.
enum class picture_choice : std::uint8_t { cards, moments, clean };

/// A viewer's choices. The first three are indexes into the match's catalogue.
struct combination {
  std::uint16_t language = 0;
  std::uint16_t stats = 0;
  std::uint16_t sponsor = 0;
  std::uint8_t mark = 0;  // never chosen: in what a marked segment shows, the variant, counted from 1
  picture_choice picture = picture_choice::cards;  // what a segment shows is never `moments`

  [[nodiscard]] constexpr std::uint64_t packed() const {
    return static_cast<std::uint64_t>(picture) << 56 | std::uint64_t{mark} << 48 |
           std::uint64_t{language} << 32 | std::uint64_t{stats} << 16 | sponsor;
  }
  static constexpr combination unpack(std::uint64_t bits) {
    return {static_cast<std::uint16_t>(bits >> 32), static_cast<std::uint16_t>(bits >> 16),
            static_cast<std::uint16_t>(bits), static_cast<std::uint8_t>(bits >> 48),
            static_cast<picture_choice>(bits >> 56)};
  }
  auto operator<=>(const combination&) const = default;
  template <class H>
  friend H AbslHashValue(H state, const combination& value) {
    return H::combine(std::move(state), value.packed());
  }
};

/// Names its shard, so the id alone finds the session's replicas.
struct session_id {
  shard_id shard = 0;
  std::uint32_t join_epoch = 0;  // of the cluster map; see sessions/model/emptied_mark.h
  std::uint64_t random = 0;

  auto operator<=>(const session_id&) const = default;
  template <class H>
  friend H AbslHashValue(H state, const session_id& value) {
    return H::combine(std::move(state), value.shard, value.join_epoch, value.random);
  }
};

/// A hash of a member's `sub`. It is 0 in a session whose token does not say who joined.
using member_id = std::uint64_t;

struct segment_range {
  segment_number first = 0;
  segment_number last = 0;
  bool operator==(const segment_range&) const = default;
};
/// In order, and with a gap between each and the next.
using segment_ranges = std::vector<segment_range>;

/// All that a join fixes about a session. It travels, signed, in the session's URL.
struct session_claims {
  session_id session;
  match_id match = 0;
  site_id nearest_site = 0;  // the site that got the join
  combination first_choice;  // the preferences at version 0
  // Placement reserves a slot before these are known, so only the token has them.
  segment_number first_receipt = 0;  // earlier segments have no receipt
  member_id member = 0;
  sponsor_filter sponsors;
  country_code country;       // if the member's token claimed one
  country_code located;       // otherwise, where the join came from
  segment_number joined = 0;  // the newest segment then, if the session can rewind and earn from before that
  segment_ranges claimed;     // by the member's ended sessions, so these have no receipt either

  [[nodiscard]] bool earns(segment_number segment) const {
    return segment >= first_receipt && std::ranges::none_of(claimed, [segment](const segment_range& each) {
             return each.first <= segment && segment <= each.last;
           });
  }
};

}  // namespace touchline
