// The beacons of the ads that a server chose for one viewer in one break. Each goes once from this edge.
// An edge that did not hear the server's answer fetches them when the first falls due, so no failover waits
// for them.
#pragma once

#include <map>
#include <memory>

#include "ads/ad_client.h"
#include "ads/tracking.h"
#include "sessions/session_store.h"

namespace touchline::edge {

class pod_beacons : public std::enable_shared_from_this<pod_beacons> {
 public:
  /// `listed` has the beacons, or else their hash.
  pod_beacons(sessions::session_store& store, ads::ad_client& client, session_claims session,
              ads::decided_ads listed)
      : store_(store), client_(client), session_(std::move(session)), listed_(std::move(listed)) {}

  void send(const ads::ad_client::viewer_ref& viewer, std::uint16_t counter, ads::counted_events events);

 private:
  void send_due(const ads::ad_client::viewer_ref& viewer);

  sessions::session_store& store_;
  ads::ad_client& client_;
  session_claims session_;
  ads::decided_ads listed_;
  /// By counter. An entry is emptied once its beacons have gone.
  std::map<std::uint16_t, ads::counted_events> due_;
  bool fetching_ = false;
};

}  // namespace touchline::edge
