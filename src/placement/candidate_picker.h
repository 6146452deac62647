// Picks whom to ask next for a place: the nearest site that hints say has room, then, of the machines under
// their fair share, the one that suits the viewer or else the first in its order. It steers round peers that
// have stopped answering.
//
// Another site is asked through its gateway for this one (courier.h), which searches that site. So a machine
// knows single machines' loads only in its own.
//
// A move asks only where a fresh hint says that there is room, and where none has just been refused. With no
// hint of a site, one is fetched, a few a second. A join or a drain cannot wait for that, and asks at once.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>

#include "placement/courier.h"
#include "placement/load_table.h"

namespace touchline::placement {

/// One pass of a search.
struct pass {
  need wanted = need::on_time;
  /// Asks those whom hints call full, in case a place has just come free. Only a few a second may.
  bool doubts_hints = false;
  bool own_site_only = false;
  bool late_sites_only = false;
  bool rate_limited = false;
  bool accepts_impaired = false;  // even for a match that needs the painter
};

/// Video with black bands is better than none.
constexpr pass last_resort{.wanted = need::slot, .accepts_impaired = true};

/// Where a search may still look.
struct scope {
  std::optional<site_id> only_site;
  bool only_self = false;
  bool needs_hint = false;
  absl::InlinedVector<node_id, 4> tried_machines;
  absl::InlinedVector<site_id, 4> tried_sites;
};

class candidate_picker {
 public:
  candidate_picker(util::scheduler& clock, rpc::transport& peers, courier& post, const cluster::map_view& map,
                   cluster::peer_health& health, const load_table& loads);

  /// This machine, a peer or a gateway, which is then struck from `left`. Nothing ends the pass.
  std::optional<node_id> next(const admission_request& viewer, pass current, scope& left);

  /// Of the machine that was asked. A refusal holds for its whole site, unless that is this one.
  void note_refusal(node_id peer, need wanted);
  void note_silence(node_id peer);
  void note_answer(node_id peer) { silent_until_ms_.erase(peer); }

 private:
  /// Until when, by need.
  using refusals = absl::flat_hash_map<std::pair<std::uint32_t, need>, millis>;

  [[nodiscard]] bool has_refused(const refusals& of, std::uint32_t id, need wanted) const;
  std::optional<site_id> next_site(const admission_request& viewer, pass current, const scope& left);
  std::optional<node_id> next_site_peer(const admission_request& viewer, pass current, const scope& left);
  [[nodiscard]] std::optional<node_id> awaiting_home(const admission_request& viewer) const;
  /// It owns a joining viewer's combination, or is a replica of a moving viewer's session.
  [[nodiscard]] bool suits(node_id machine, const admission_request& viewer) const;
  [[nodiscard]] std::optional<node_id> gateway_of(site_id site) const;
  [[nodiscard]] bool answers(node_id peer, need wanted) const;
  void request_load(node_id peer);

  util::scheduler& clock_;
  rpc::transport& peers_;
  courier& post_;
  const cluster::map_view& map_;
  const load_table& loads_;
  cluster::peer_health& health_;
  absl::flat_hash_map<node_id, millis> load_requested_ms_;
  absl::flat_hash_map<node_id, millis> silent_until_ms_;  // other sites' gateways
  refusals by_site_;
  refusals by_site_peer_;
  util::token_bucket doubts_;
  util::token_bucket load_requests_;
  util::token_bucket paced_joins_;
};

}  // namespace touchline::placement
