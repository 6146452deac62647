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

  /// The events' creative is the one that the server named, though a replacement may have been played.
  void send_played(const ads::ad_client::viewer_ref& viewer, ads::counted_events events, millis length_ms);
  /// For an ad of the pod that is an error. A spare has only gone unused.
  void send_left_out(const ads::ad_client::viewer_ref& viewer, creative_id creative, ads::vast_error why);

 private:
  using sender = std::function<void(const ads::decided_ads::ad&)>;
  /// A creative and its first event, or nothing if it is left out.
  using occasion = std::pair<creative_id, std::optional<std::size_t>>;

  void send_once(const ads::ad_client::viewer_ref& viewer, occasion of, const sender& send);
  void send_due();

  sessions::session_store& store_;
  ads::ad_client& client_;
  session_claims session_;
  ads::decided_ads listed_;
  /// An entry is emptied once its beacons have gone.
  std::map<occasion, sender> due_;
  bool fetching_ = false;
};

}  // namespace touchline::edge
