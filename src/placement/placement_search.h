// The search for a place, for joins and moves alike: ask the best candidate, and on a refusal ask the next.
// A candidate that is slow to answer is not waited for. The next is asked too, the first grant wins, and any
// later grant is handed back.
//
// Asks spend from one budget, a token for each parcel that carries any. So searches that begin together cost
// as much as the machines that they ask, and trouble cannot multiply them.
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

using plan = absl::InlinedVector<pass, 8>;

/// Which of a search's asks the budget must cover.
enum class charged : std::uint8_t {
  all,
  if_in_vain,  // a join's, or another site's. The first is free, and so are the rest if they find a place.
  none,        // a drain is an operator's order, and searches once for each viewer
};

class placement_search {
 public:
  using on_found = std::function<void(std::optional<placed>)>;

  placement_search(util::scheduler& clock, rpc::transport& peers, courier& post, const cluster::map_view& map,
                   cluster::peer_health& health, viewer_host& machine, admission_controller& admission,
                   load_table& loads);

  /// `done` may run before this returns.
  void find(const admission_request& viewer, plan passes, const scope& where, charged cost, on_found done);
  void receive(const wire::parcel& parcel, node_id via);

  /// So many machines seem to be in trouble that none of it is believed, and viewers are served where they
  /// are.
  [[nodiscard]] bool panicking() const;
  /// The budget has an ask left. Asks that leave together are all allowed, and it is then in debt for them.
  [[nodiscard]] bool can_afford_ask() const;
  /// A join that could stay here may ask for a better place. Joins have a budget of their own for that.
  [[nodiscard]] bool can_afford_to_choose() const { return join_budget_.available(clock_.now_ms()) > 0; }

 private:
  struct search {
    explicit search(util::scheduler& clock) : timeout(clock) {}

    admission_request viewer;
    plan passes;  // those that remain
    scope whole;
    scope left;
    charged cost = charged::all;
    on_found done;
    millis deadline_ms = 0;
    int sites_tried = 0;
    std::uint32_t asks = 0;
    int unanswered = 0;
    std::optional<node_id> awaited;
    util::timer timeout;
  };

  void advance(std::uint64_t id);
  std::optional<node_id> next_candidate(search& active);
  void ask(std::uint64_t id, search& active, node_id peer);
  void finish(std::uint64_t id, std::optional<placed> result);

  void on_request(node_id from, node_id via, const wire::ask& request);
  void on_answer(node_id from, const wire::answer& reply);
  /// It carries the load of this machine, or of its site.
  wire::parcel& reply_to(node_id from, node_id via);
  [[nodiscard]] bool is_site_peer(node_id peer) const { return map_.node(peer).site() == map_.own_site(); }

  util::scheduler& clock_;
  courier& post_;
  const cluster::map_view& map_;
  cluster::peer_health& health_;
  viewer_host& machine_;
  admission_controller& admission_;
  load_table& loads_;
  candidate_picker picker_;
  absl::node_hash_map<std::uint64_t, search> searches_;
  std::uint64_t next_id_;
  util::token_bucket budget_;
  util::token_bucket join_budget_;
  std::optional<std::uint64_t> paid_departure_;  // the courier's, in which the budget was last spent
  prometheus::Counter& requests_ =
      util::counter("touchline_placement_asks_total", "Messages that asked another machine for places.");
};

}  // namespace touchline::placement
