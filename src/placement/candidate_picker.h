// Picks whom to ask next for a place: the nearest site that hints say has room, then, of the machines under
// their fair share, the one that suits the viewer or else the first in its order. It steers round peers that
// have stopped answering.
//
// Another site is asked through one of its machines, the gateway, which searches that site. So a machine
// needs one connection for each site that it spills to, and knows single machines' loads only in its own.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>

#include "placement/load_table.h"

namespace touchline::placement {

/// One pass of a search.
struct pass {
  need wanted = need::on_time;
  /// Asks those whom hints call full, in case a place has just come free. Only a few a second may.
  bool doubts_hints = false;
  bool own_site_only = false;
  bool late_sites_only = false;
  bool rate_limited = false;      // as a pass that doubts hints always is
  bool accepts_impaired = false;  // even for a match that needs the painter
};

/// Video with black bands is better than none.
constexpr pass last_resort{.wanted = need::slot, .accepts_impaired = true};

/// Where a search may still look.
struct scope {
  std::optional<site_id> only_site;
  absl::InlinedVector<node_id, 4> tried_machines;
  absl::InlinedVector<site_id, 4> tried_sites;
};

class candidate_picker {
 public:
  candidate_picker(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& map,
                   cluster::peer_health& health, const load_table& loads);

  /// This machine, a peer or a gateway, which is then struck from `left`. Nothing ends the pass.
  std::optional<node_id> next(const admission_request& viewer, pass current, scope& left);

 private:
  std::optional<site_id> next_site(const admission_request& viewer, pass current, const scope& left);
  std::optional<node_id> next_site_peer(const admission_request& viewer, pass current, const scope& left);
  [[nodiscard]] std::optional<node_id> awaiting_home(const admission_request& viewer) const;
  /// It owns a joining viewer's combination, or is a replica of a moving viewer's session.
  [[nodiscard]] bool suits(node_id machine, const admission_request& viewer) const;
  [[nodiscard]] std::optional<node_id> gateway_of(site_id site, need wanted) const;
  [[nodiscard]] bool answers(node_id peer, need wanted) const;
  void request_load(node_id peer);

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& map_;
  const load_table& loads_;
  cluster::peer_health& health_;
  absl::flat_hash_map<node_id, millis> load_requested_ms_;
  util::token_bucket doubts_;
};

}  // namespace touchline::placement
