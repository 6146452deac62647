#include "packages/goal_audience.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "packages/rotation.h"

namespace touchline::packages {

void count_viewer(const model::rotation& rotation, const model::catalogue& choices,
                  const session_claims& session, country_code country, goal_audiences& counts) {
  const eligibility viewer(rotation, choices, session, country);
  ++counts[{rotation.package(), no_sponsor}];
  // A sponsor has an entry for each of the terms that it has had.
  absl::InlinedVector<std::uint32_t, 8> counted;
  for (const model::package_entry& entry : rotation.entries()) {
    if (entry.goal() == 0) {
      continue;
    }
    std::uint64_t& count = counts[{rotation.package(), entry.sponsor()}];
    if (viewer.may_see(entry) && std::ranges::count(counted, entry.sponsor()) == 0) {
      counted.push_back(entry.sponsor());
      ++count;
    }
  }
}

}  // namespace touchline::packages
