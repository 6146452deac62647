#include "ads/breaks.h"

#include <algorithm>
#include <cmath>

#include "ads/pod.h"
#include "ads/preparation.h"
#include "util/assert.h"

namespace touchline::ads {
namespace {

/// Ads are sold by whole seconds, and each has been lengthened to whole slots. This is the most that any of
/// them take together, if they were sold as no longer than the break.
std::uint32_t slots_of_fullest_pod(const model::advertising& all, std::size_t break_s) {
  std::vector<std::uint32_t> fullest(break_s + 1);  // by the seconds allowed
  for (const model::creative& each : all.creatives()) {
    const auto sold_s =
        static_cast<std::size_t>(std::max(each.slots() + overrun_slots - 1, 0.0) * all.slot_s()) + 1;
    for (std::size_t allowed_s = break_s; allowed_s >= sold_s && !is_withdrawn(each); --allowed_s) {
      fullest[allowed_s] = std::max(fullest[allowed_s], fullest[allowed_s - sold_s] + each.slots());
    }
  }
  return fullest.back();
}

}  // namespace

// To the nearest, since 30 slots of NTSC video last 30.03 s.
std::uint32_t slots_in(const model::advertising& all, millis duration_ms) {
  TOUCHLINE_ASSERT(all.slot_s() > 0);
  const double duration_s = static_cast<double>(duration_ms) / 1000;
  return std::max(static_cast<std::uint32_t>(std::lround(duration_s / all.slot_s())),
                  slots_of_fullest_pod(all, static_cast<std::size_t>(std::lround(duration_s))));
}

bool has_creative_for(const model::advertising& all, millis duration_ms) {
  return !all.creatives().empty() &&
         std::ranges::any_of(all.creatives(),
                             [slots = slots_in(all, duration_ms)](const model::creative& each) {
                               return !is_withdrawn(each) && each.slots() <= slots;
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
  pause.set_creative_count(all.creatives_size());
  pause.set_server_revision(all.server_revision());
  if (!all.server().url().empty()) {
    *pause.mutable_server()->mutable_hosts() = all.server().hosts();
  }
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
