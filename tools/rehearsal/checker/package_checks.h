// Judges the packages of a generated match: each viewer's turns as they come, and the totals at the end.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::rehearsal {

/// What one viewer has been shown of the package that it has now.
class package_turns {
 public:
  /// Segments come in order. Returns what is wrong with this one, if anything.
  std::string take(const model::catalogue& choices, segment_number number, std::uint16_t chosen,
                   std::uint16_t shown);

 private:
  std::uint16_t package_ = no_sponsor;
  std::uint16_t shown_ = no_sponsor;
  segment_number number_ = 0;
  std::set<segment_number> capped_segments_;  // a generated package has one cap
};

/// What is wrong with the package's share of the final totals, if anything.
std::string judge_package_totals(const model::catalogue& choices, const model::package& package,
                                 const std::map<std::string, std::uint64_t>& totals);

}  // namespace touchline::rehearsal
