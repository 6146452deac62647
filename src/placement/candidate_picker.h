// Picks whom to ask next for a place: the nearest site that hints say has room, then, of the machines under
// their fair share, the one that suits the viewer or else the first in its order. It steers round peers that
// have stopped answering.
//
// Another site is asked through one of its machines, the gate, which searches that site. So a machine needs
// one connection for each site that it spills to, and knows single machines' loads only in its own.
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
};

/// Where a search may still look.
struct scope {
  std::optional<site_id> only_site;
  absl::InlinedVector<node_id, 4> asked_mates;
  absl::InlinedVector<site_id, 4> asked_sites;
};

class candidate_picker {
 public:
  candidate_picker(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& map,
                   const load_table& hints);

  /// This machine, a mate or a gate, which is then struck from `left`. Nothing ends the pass.
  std::optional<node_id> next(const admission_request& viewer, pass current, scope& left);

  void heard_from(node_id peer) { silent_.erase(peer); }
  void overdue(node_id peer);

 private:
  struct silence {
    millis since_ms = 0;
    millis probe_due_ms = 0;
  };

  std::optional<site_id> next_site(const admission_request& viewer, pass current, const scope& left);
  std::optional<node_id> next_mate(const admission_request& viewer, pass current, const scope& left);
  [[nodiscard]] std::optional<node_id> awaiting_home(const admission_request& viewer) const;
  /// It makes a joiner's combination, or keeps a mover's session.
  [[nodiscard]] bool suits(node_id machine, const admission_request& viewer) const;
  std::optional<node_id> gate_of(site_id site, need wanted);
  bool answers(node_id peer, need wanted);
  void probe(node_id peer);

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& map_;
  const load_table& hints_;
  absl::flat_hash_map<node_id, silence> silent_;
  token_bucket doubts_;
};

}  // namespace touchline::placement
