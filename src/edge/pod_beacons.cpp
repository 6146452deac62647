#include "edge/pod_beacons.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::edge {

void pod_beacons::send(const ads::ad_client::viewer_ref& viewer, std::uint16_t counter,
                       ads::counted_events events) {
  if (!due_.try_emplace(counter, events).second || fetching_) {
    return;
  }
  if (listed_.beacons_hash() == 0) {
    send_due(viewer);
    return;
  }
  fetching_ = true;
  store_.fetch_beacons(session_, {viewer->macros.break_number, listed_.beacons_hash()},
                       [self = shared_from_this(), viewer](const std::string& found) {
                         self->fetching_ = false;
                         if (!found.empty() && self->listed_.ParseFromString(found)) {
                           self->send_due(viewer);
                         } else {
                           log::warn("no replica gave an ad's beacons",
                                     {{"break", viewer->macros.break_number}});
                         }
                       });
}

void pod_beacons::send_due(const ads::ad_client::viewer_ref& viewer) {
  for (auto& [counter, waiting] : due_) {
    const ads::counted_events events = std::exchange(waiting, {});
    const auto ad = std::ranges::find(listed_.ads(), events.creative, &ads::decided_ads::ad::creative);
    if (ad == listed_.ads().end()) {
      continue;
    }
    for (const ads::beacon& each : ad->beacons()) {
      if (each.event() >= events.first && each.event() < events.end) {
        client_.send_beacon(viewer, each.url());
      }
    }
  }
}

}  // namespace touchline::edge
