#include "edge/delivery/segment_request.h"

#include "edge/delivery/availability.h"

namespace touchline::edge {

bool segment_request::lacks_part() const {
  const auto held = seal();
  return held && (match->lacks_part(number, part) || model::is_gap(held->sealed, track, part));
}

millis segment_request::age_ms(millis now_ms) const {
  const auto held = seal();
  return held && segment_exists() ? now_ms - held->arrived_local_ms : 0;
}

bool segment_request::lost(millis now_ms) const {
  // The viewers who are kept settle just under the limit, so it must leave time for the network. One who has
  // just failed over has spent that time, and is not given up while it has any.
  // A joiner's time runs from its join, which came within a period of its seat's date. A move buys no time.
  const millis joined_ms =
      std::min(viewer->place.since_ms, viewer->seat.since_ms.value_or(0) + viewer->period_ms);
  const bool too_old = viewer->place.displaced
                           ? age_ms(now_ms) > promised_ms
                           : std::min(age_ms(now_ms), now_ms - joined_ms) > promised_ms - on_time_ms;
  // A stock player that has just failed over has asked this machine for no playlist, but it names no `wait`.
  if (has_wait && !viewer->uses_playlist && too_old) {
    return true;
  }
  return now_ms > wait_ends_ms + answer_within_ms && reply.client_seen_to_go();
}

const model::seal& segment_request::seal_or_guess() const {
  const auto held = segment_exists() ? seal() : nullptr;
  return held ? held->sealed : match->newest_seal();
}

bool segment_request::has_bands_in(const content& shown) const {
  const model::catalogue& choices = match->info.choices();
  const auto held = choices.pixels() && segment_exists() ? seal() : nullptr;
  return !shown.clean && model::has_bands(choices, held ? held->sealed : match->newest_seal(), track);
}

}  // namespace touchline::edge
