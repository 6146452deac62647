#include "edge/delivery/lifted_rules.h"

#include <algorithm>

#include "model/territories.h"

namespace touchline::edge {
namespace {

/// Longer than any player takes over one segment.
constexpr millis kept_ms = 30'000;

}  // namespace

void lifted_rules::match_changed(const feed::match& match, millis now_ms) {
  std::erase_if(lifted_, [now_ms](const lifted_rule& each) { return each.kept_until_ms < now_ms; });
  const model::catalogue& choices = match.info.choices();
  if (const auto known = in_force_.find(match.info.id());
      known != in_force_.end() && known->second.SerializeAsString() != choices.rights().SerializeAsString()) {
    lifted_.push_back({known->first, std::move(known->second), match.next(), now_ms + kept_ms});
    in_force_.erase(known);
  }
  if (match.info.ended_ms() != 0) {
    in_force_.erase(match.info.id());
  } else if (choices.has_rights()) {
    in_force_.try_emplace(match.info.id(), choices.rights());
  }
}

bool lifted_rules::barred(match_id match, segment_number number, country_code country, millis now_ms) const {
  return std::ranges::any_of(lifted_, [&](const lifted_rule& each) {
    return each.match == match && number <= each.last_segment && now_ms <= each.kept_until_ms &&
           !model::admits(each.rule, country);
  });
}

}  // namespace touchline::edge
