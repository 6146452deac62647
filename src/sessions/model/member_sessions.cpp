#include "sessions/model/member_sessions.h"

#include <algorithm>
#include <tuple>

#include "sessions/model/segment_ranges.h"

namespace touchline::sessions {

void member_sessions::merge(const member_sessions& other, std::span<const member_session> removed) {
  if (other.erased > erased) {
    claimed.clear();
  }
  if (other.erased >= erased) {
    add_ranges(claimed, other.claimed);
  }
  std::tie(erased, first_unclaimed) =
      std::max(std::tuple(erased, first_unclaimed), std::tuple(other.erased, other.first_unclaimed));
  for (const member_session& each : other.open) {
    if (auto* const place = std::ranges::lower_bound(open, each); place == open.end() || *place != each) {
      open.insert(place, each);
    }
  }
  const auto gone = std::ranges::remove_if(open, [&](const member_session& each) {
    return erased.covers(each.stamp()) || std::ranges::find(removed, each) != removed.end();
  });
  open.erase(gone.begin(), gone.end());
}

}  // namespace touchline::sessions
