// The viewers whom this machine serves. A seat holds a place against capacity and a lease on the preferences.
// Losing one loses nothing: the session lives with its keepers, and a viewer who returns gets a new seat.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/metrics.h"
#include "base/scheduler.h"
#include "ledger/sessions.h"
#include "placement/director.h"

namespace touchline::edge {

struct seat {
  placement::seat place;
  std::array<char, 32> session_text{};
  ledger::lease_id lease = 0;
  std::uint16_t requests = 0;  // being held; a seat that is given up lasts until they are answered
  bool taken = false;
  bool has_come = false;  // until then it is only a reservation
  bool uses_playlist = false;
  bool unsure = false;  // its keepers could not be reached when last asked
  std::optional<node_id> moving_to;
  millis heard_ms = 0;
  millis unleased_since_ms = 0;  // 0 unless a segment is waiting for its lease
  /// Each composite made for this viewer alone pushes this later. Far ahead of now, the viewer is greedy.
  millis work_paid_until_ms = 0;
  std::uint64_t newest_request = 0;
};

class seats {
 public:
  seats(base::scheduler& clock, ledger::sessions& sessions);

  /// A seat's address is stable until it has been given up and has no requests.
  seat* find(const session_id& session);
  seat* find_by_lease(ledger::lease_id lease) {
    return lease < by_lease_.size() ? by_lease_[lease] : nullptr;
  }
  /// The session must not have one.
  seat& take(const ticket& session, bool just_joined);
  void give_up(seat& held);
  void request_ended(seat& held);

  [[nodiscard]] std::uint32_t count() const { return by_session_.size(); }
  void for_each(const std::function<bool(const placement::seat&)>& visit) const;
  /// How many are seated, by the site that got their join.
  [[nodiscard]] const std::map<site_id, std::uint32_t>& by_nearest_site() const { return by_nearest_site_; }

 private:
  void recycle_if_done(seat& held);
  void free_the_silent();

  base::scheduler& clock_;
  ledger::sessions& sessions_;
  std::deque<seat> all_;
  std::vector<seat*> spare_;
  absl::flat_hash_map<session_id, seat*> by_session_;
  std::vector<seat*> by_lease_;
  std::map<site_id, std::uint32_t> by_nearest_site_;
  base::timer sweep_;
  prometheus::Gauge& viewers_;
};

}  // namespace touchline::edge
