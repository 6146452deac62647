#include "edge/delivery/request_pause.h"

#include "util/bytes.h"

namespace touchline::edge {

millis request_pause_ms(millis period_ms, millis age_ms, std::uint64_t viewer) {
  const millis quarter_ms = period_ms / 4;
  const auto turn_ms = static_cast<millis>(util::stable_hash(viewer, 0) % (quarter_ms + 1));
  return std::max<millis>(quarter_ms + turn_ms - age_ms, 0);
}

millis steady_period_ms(const feed::match& match, segment_number sent) {
  if (match.seals.size() < 2 || sent + 1 != match.next() || !match.newest_seal().parts().empty()) {
    return 0;
  }
  const feed::held_seal& newest = *match.seals.back();
  const feed::held_seal& before = **(match.seals.end() - 2);
  const auto period_ms =
      std::min<millis>({newest.sealed.duration_ms(), before.sealed.duration_ms(), segment_period_ms});
  const millis late_ms = newest.arrived_local_ms - before.arrived_local_ms - newest.sealed.duration_ms();
  return std::abs(late_ms) <= period_ms / 4 ? period_ms : 0;
}

}  // namespace touchline::edge
