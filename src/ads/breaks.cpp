#include "ads/breaks.h"

#include <algorithm>
#include <cmath>

#include "ads/pod.h"
#include "util/assert.h"

namespace touchline::ads {

// To the nearest, since 30 slots of NTSC video last 30.03 s.
std::uint32_t slots_in(const model::advertising& all, millis duration_ms) {
  TOUCHLINE_ASSERT(all.slot_s() > 0);
  return static_cast<std::uint32_t>(std::lround(static_cast<double>(duration_ms) / 1000 / all.slot_s()));
}

bool has_creative_for(const model::advertising& all, millis duration_ms) {
  return std::ranges::any_of(all.creatives(), [&](const model::creative& each) {
    return !is_withdrawn(each) && each.slots() <= slots_in(all, duration_ms);
  });
}

void begin_break(model::advertising& all, const break_start& start) {
  model::ad_break pause;
  pause.set_number(all.latest_break().number() + 1);
  pause.set_slots(slots_in(all, start.duration_ms));
  pause.set_first_segment(start.first_segment);
  pause.set_end_segment(start.first_segment +
                        ((pause.slots() + all.slots_per_segment() - 1) / all.slots_per_segment()));
  pause.set_began_ms(start.now_ms);
  for (const model::planned_ad& planned : all.plan()) {
    if (const auto creative = find_creative(all, planned.name())) {
      model::planned_ad& ad = *pause.add_ads() = planned;
      ad.clear_name();
      ad.set_creative(*creative);
    }
  }
  for (int index = 0; !all.planned() && index < all.creatives_size(); ++index) {
    if (!is_withdrawn(all.creatives(index))) {
      model::planned_ad& ad = *pause.add_ads();
      ad.set_creative(index);
      ad.set_weight(1);
    }
  }
  *all.mutable_latest_break() = std::move(pause);
}

bool end_break(model::advertising& all, segment_number segment) {
  const bool running = covers(all.latest_break(), segment);
  if (running) {
    all.mutable_latest_break()->set_end_segment(segment);
  }
  return running;
}

}  // namespace touchline::ads
