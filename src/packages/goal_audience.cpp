#include "packages/goal_audience.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "packages/rotation.h"

namespace touchline::packages {

void count_viewer(const model::rotation& rotation, const model::catalogue& choices,
                  const session_claims& session, country_code country, goal_audiences& counts) {
  const eligibility viewer(rotation, rotation.stages_size() - 1, choices, session, country);
  ++counts[{rotation.package(), no_sponsor}];
  // A sponsor has an entry for each of the terms that it has had. Its present one is the last that was given
  // odds.
  absl::InlinedVector<std::uint32_t, 8> uncounted;
  for (const model::package_entry& entry : rotation.entries()) {
    if (entry.goal() != 0 && std::ranges::count(uncounted, entry.sponsor()) == 0) {
      uncounted.push_back(entry.sponsor());
    }
  }
  for (auto stage = rotation.stages().rbegin(); stage != rotation.stages().rend() && !uncounted.empty();
       ++stage) {
    for (int index = 0; index < stage->odds_size(); ++index) {
      const model::package_entry& entry = rotation.entries(index);
      if (auto* found = std::ranges::find(uncounted, entry.sponsor());
          entry.goal() != 0 && stage->odds(index) != 0 && found != uncounted.end()) {
        counts[{rotation.package(), entry.sponsor()}] += viewer.may_see(entry) ? 1 : 0;
        uncounted.erase(found);
      }
    }
  }
}

}  // namespace touchline::packages
