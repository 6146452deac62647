// The parts of a running edge that its routes work with. All of them outlive the routes.
#pragma once

#include "auth/credentials.h"
#include "cluster/cluster_clock.h"
#include "cluster/map_view.h"
#include "edge/delivery/viewer_table.h"
#include "edge/health/health_mirror.h"
#include "edge/load/rendition_cap.h"
#include "edge/screen_limit.h"
#include "edge/session_urls.h"
#include "feed/follower.h"
#include "feed/relay/outage_monitor.h"
#include "model/session_loop.h"
#include "model/types.h"
#include "placement/placement_service.h"
#include "sessions/session_store.h"
#include "util/condition_waiters.h"

namespace touchline::edge {

class cdn_overflow;
class unsent_old_video;

struct edge_context {
  util::scheduler& clock;
  const cluster::map_view& view;
  feed::follower& feed;
  const feed::outage_monitor& outage;
  /// Notified whenever a match changes, or the feed is lost or regained.
  util::condition_waiters& feed_waiters;
  health_mirror& health;
  sessions::session_store& sessions;
  const cluster::cluster_clock& time;
  placement::placement_service& placement;
  const auth::credentials& signer;
  const session_urls& urls;
  viewer_table& viewers;
  rendition_cap& renditions;
  screen_limit& screens;
  cdn_overflow& cdn;
  unsent_old_video& old_video;  // of all loops
  loop_index loop;
};

/// A request under a session's URL whose token has been checked.
struct session_request {
  const http::request& http;
  http::response_handle reply;
  const session_claims& session;
  const feed::match& match;
  track_id track = 0;
  country_code country;  // the viewer's, for access.h
};

/// In one query, or one header of confirmations.
constexpr std::size_t max_receipts = 256;

inline void refuse_not_current(const http::response_handle& reply) {
  reply.problem(503, "This machine has lost the feed or is catching up. Ask the next URL.",
                "Retry-After: 1\r\n");
}

}  // namespace touchline::edge
