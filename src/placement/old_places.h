// Frees the places that a viewer leaves behind when it fails over. Each would otherwise last half a minute,
// and after a mass reconnect everyone would be counted twice.
//
// The machine that the viewer has come to tells those that may still hold a place, once a second for all
// such viewers together. A machine frees a place only if it has not heard from the viewer lately.
#pragma once

#include <deque>
#include <map>

#include "placement/courier.h"
#include "placement/failover_policy.h"

namespace touchline::placement {

/// By then a displaced viewer's old machine can see that it has gone, and the rest of its wave has landed.
constexpr millis settle_after_ms = 2500;

void write_session(const session_id& session, wire::session& out);
session_id read_session(const wire::session& message);

class old_places {
 public:
  old_places(util::scheduler& clock, const cluster::map_view& map, viewer_host& machine,
             const failover_policy& failover, courier& post);

  /// A viewer with no place is being served here. It may have said which machine it comes `from`.
  void arrived(const session_id& session, std::optional<node_id> from);
  /// It has gone on unserved, so any place that it has elsewhere must stand.
  void passed_on(const session_id& session);
  /// The viewer has said goodbye here.
  void tell_left(const session_id& session);
  void receive(const wire::parcel& parcel);

 private:
  struct arrival {
    session_id session;
    millis at_ms = 0;
    std::optional<node_id> from;
  };

  /// The old places at a machine that could not be told to release them.
  struct unreleased {
    std::deque<arrival> places;
    millis out_of_service_ms = 0;  // when it last was
  };

  void announce_arrivals();
  void announce(const arrival& settled);
  void release_at(node_id holder, const session_id& session);
  void release_at_returned_machines();
  /// Call it at each tick too, so that short stalls do not add up to a freeze.
  bool has_just_thawed();
  void release_again();

  util::scheduler& clock_;
  const cluster::map_view& map_;
  viewer_host& machine_;
  const failover_policy& failover_;
  courier& post_;
  std::deque<arrival> arrivals_;
  std::deque<arrival> kept_;  // here, although they have arrived elsewhere
  std::map<node_id, unreleased> unreleased_;
  millis frozen_ms_;  // in all, when last looked at
  millis thawing_until_ms_ = 0;
  util::timer ticker_;
};

}  // namespace touchline::placement
