// The search for a place, for joins and moves alike: ask the best candidate, and on a refusal ask the next.
// A candidate that is slow to answer is not waited for. The next is asked too, the first grant wins, and any
// later grant is handed back.
//
// Invariant: every search ends, within a number of sites and a deadline, and reports exactly once.
#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <optional>

#include "model/types.h"
#include "placement/candidate_picker.h"
#include "util/metrics.h"

namespace touchline::placement {

namespace wire {
class answer;
class ask;
class envelope;
}  // namespace wire

using plan = absl::InlinedVector<pass, 8>;

class placement_search {
 public:
  using on_found = std::function<void(std::optional<placed>)>;

  placement_search(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& map,
                   cluster::peer_health& health, viewer_host& machine, admission_controller& admission,
                   load_table& loads);

  /// `done` may run before this returns.
  void find(const admission_request& viewer, plan passes, const scope& where, on_found done);
  /// Tells a machine that the viewer has a place elsewhere.
  void release(const session_id& session, node_id at);
  void tell_left(const session_id& session, node_id at);

 private:
  struct search {
    explicit search(util::scheduler& clock) : timeout(clock) {}

    admission_request viewer;
    plan passes;  // those that remain
    scope whole;
    scope left;
    on_found done;
    millis deadline_ms = 0;
    int sites_tried = 0;
    int unanswered = 0;
    std::optional<node_id> awaited;
    util::timer timeout;
  };

  void advance(std::uint64_t id);
  std::optional<node_id> next_candidate(search& active);
  void ask(std::uint64_t id, search& active, node_id peer);
  void finish(std::uint64_t id, std::optional<placed> result);

  void receive(node_id from, const wire::envelope& message);
  void on_request(node_id from, const wire::ask& request);
  void on_answer(node_id from, const wire::answer& reply);
  void reply(node_id to, wire::envelope& message);
  [[nodiscard]] bool is_site_peer(node_id peer) const { return map_.node(peer).site() == map_.own_site(); }

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& map_;
  cluster::peer_health& health_;
  viewer_host& machine_;
  admission_controller& admission_;
  load_table& loads_;
  candidate_picker picker_;
  absl::node_hash_map<std::uint64_t, search> searches_;
  std::uint64_t next_id_;
  prometheus::Counter& requests_ =
      util::counter("touchline_placement_asks_total", "Requests to another machine for a place.");
};

}  // namespace touchline::placement
