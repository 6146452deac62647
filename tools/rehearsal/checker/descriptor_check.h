// Whether one overlay is right for its segment, worked out from what was published and nothing else.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/types.h"
#include "rehearsal/checker/match_facts.h"
#include "rehearsal/report/counters.h"

namespace touchline::rehearsal {

struct violation {
  topic about = topic::bytes;
  std::string detail;
};

struct descriptor_verdict {
  std::optional<violation> wrong;
  std::optional<combination> choice;  // nothing if it is plain
  std::uint64_t feed_seq = 0;
  bool clean = false;     // it says so of its picture, plain or not
  bool has_news = false;  // for which the cards come up
};

struct descriptor_context {
  const match_facts& facts;
  const name_table& names;
  std::string_view match;
  const wire::segment& published;
  /// Incidents above this are new in the segment.
  std::uint64_t previous_feed_seq = 0;
  bool check_events = true;
};

descriptor_verdict check_descriptor(std::string_view descriptor, const descriptor_context& context);

/// Costs as much as making the composite.
bool proof_holds(std::string_view base, std::string_view descriptor, std::uint32_t rounds,
                 std::string_view proof);
/// The same for a segment that was planned in that many parts, whose proofs are listed with commas.
bool part_proofs_hold(std::string_view base, std::string_view descriptor, std::uint32_t cost,
                      std::uint32_t planned, std::string_view proofs);

}  // namespace touchline::rehearsal
