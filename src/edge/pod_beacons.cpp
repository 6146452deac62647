#include "edge/pod_beacons.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::edge {

void pod_beacons::send_played(const ads::ad_client::viewer_ref& viewer, ads::counted_events events,
                              millis length_ms) {
  send_once(viewer, {events.creative, events.first}, [=, this](const ads::decided_ads::ad& ad) {
    client_.report_play(viewer, ad, events.first, events.end, length_ms);
  });
}

void pod_beacons::send_left_out(const ads::ad_client::viewer_ref& viewer, creative_id creative,
                                ads::vast_error why) {
  send_once(viewer, {creative, std::nullopt}, [=, this](const ads::decided_ads::ad& ad) {
    ad.sequence() != 0 ? client_.report_error(viewer, ad, why) : client_.report_unused(viewer, ad);
  });
}

void pod_beacons::send_once(const ads::ad_client::viewer_ref& viewer, occasion of, const sender& send) {
  if (!due_.try_emplace(of, send).second || fetching_) {
    return;
  }
  if (listed_.beacons_hash() == 0) {
    send_due();
    return;
  }
  fetching_ = true;
  store_.fetch_beacons(session_, {viewer->macros.break_number, listed_.beacons_hash()},
                       [self = shared_from_this(), viewer](const std::string& found) {
                         self->fetching_ = false;
                         if (!found.empty() && self->listed_.ParseFromString(found)) {
                           self->send_due();
                         } else {
                           log::warn("no replica gave an ad's beacons",
                                     {{"break", viewer->macros.break_number}});
                         }
                       });
}

void pod_beacons::send_due() {
  for (auto& [of, waiting] : due_) {
    const sender send = std::exchange(waiting, nullptr);
    const auto ad = std::ranges::find(listed_.ads(), of.first, &ads::decided_ads::ad::creative);
    if (send && ad != listed_.ads().end()) {
      send(*ad);
    }
  }
}

}  // namespace touchline::edge
