#include "placement/candidate_picker.h"

#include <absl/algorithm/container.h>

#include <tuple>

#include "model/tunables.h"
#include "placement/failover_policy.h"
#include "placement/rendezvous_hash.h"

namespace touchline::placement {
namespace {

constexpr double doubts_per_second = 4;
constexpr double paced_joins_per_second = 16;
constexpr double doubt_savings_s = 4;
/// Joins that come faster than hints use several doubts each to find the last free slots.
constexpr double max_doubts = 64;
/// For so long, a refusal outweighs any hint. By then the machine has had another burst.
constexpr millis no_room_ms = segment_period_ms;
constexpr millis silent_gateway_ms = 2 * segment_period_ms;

/// Remembers the candidate with the lowest rank.
template <class Rank>
struct lowest {
  void offer(std::uint32_t candidate, const Rank& its_rank) {
    if (!id || its_rank < rank) {
      id = candidate;
      rank = its_rank;
    }
  }
  std::optional<std::uint32_t> id;
  Rank rank{};
};

}  // namespace

candidate_picker::candidate_picker(util::scheduler& clock, rpc::transport& peers, courier& post,
                                   const cluster::map_view& map, cluster::peer_health& health,
                                   const load_table& loads)
    : clock_(clock),
      peers_(peers),
      post_(post),
      map_(map),
      loads_(loads),
      health_(health),
      doubts_(doubts_per_second, max_doubts, clock.now_ms()),
      load_requests_(doubts_per_second, doubts_per_second * doubt_savings_s, clock.now_ms()),
      paced_joins_(paced_joins_per_second, paced_joins_per_second * doubt_savings_s, clock.now_ms()) {}

std::optional<node_id> candidate_picker::next(const admission_request& viewer, pass current, scope& left) {
  const bool rate_limited = current.doubts_hints || current.rate_limited;
  util::token_bucket& pace = current.doubts_hints ? doubts_ : paced_joins_;
  if (rate_limited && pace.available(clock_.now_ms()) == 0) {
    return std::nullopt;
  }
  while (const auto site = next_site(viewer, current, left)) {
    const bool own = *site == map_.own_site();
    const auto chosen = own ? next_site_peer(viewer, current, left) : gateway_of(*site);
    if (own && chosen) {
      left.tried_machines.push_back(*chosen);
    } else {
      left.tried_sites.push_back(*site);
    }
    if (chosen && !own && left.needs_hint && !loads_.site_reports(*site)) {
      request_load(*chosen);
    } else if (chosen) {
      if (rate_limited) {
        pace.spend(clock_.now_ms());
      }
      return chosen;
    }
  }
  return std::nullopt;
}

void candidate_picker::note_refusal(node_id peer, need wanted) {
  const site_id site = map_.node(peer).site();
  (site == map_.own_site() ? by_site_peer_[{peer, wanted}] : by_site_[{site, wanted}]) =
      clock_.now_ms() + no_room_ms;
}

void candidate_picker::note_silence(node_id peer) {
  // The fault may be at either gateway. Only one to which there is a link anyway is probed.
  health_.missed(post_.first_hop(peer));
  if (map_.node(peer).site() != map_.own_site()) {
    silent_until_ms_[peer] = clock_.now_ms() + silent_gateway_ms;
  }
}

bool candidate_picker::has_refused(const refusals& of, std::uint32_t id, need wanted) const {
  const auto found = of.find({id, wanted});
  return found != of.end() && clock_.now_ms() < found->second;
}

std::optional<site_id> candidate_picker::next_site(const admission_request& viewer, pass current,
                                                   const scope& left) {
  const auto open = [&](site_id site) {
    return !absl::c_linear_search(left.tried_sites, site) && site != viewer.avoids &&
           (!left.only_self || site == map_.own_site()) &&
           (!current.late_sites_only || loads_.site_is_late(site)) &&
           (!viewer.avoids_impaired || !loads_.site_is_impaired(site)) &&
           (site == map_.own_site() || current.doubts_hints ||
            loads_.site_may_have_room(site, current.wanted)) &&
           !(left.needs_hint && has_refused(by_site_, site, current.wanted));
  };
  const auto site_count = static_cast<site_id>(map_.map().sites_size());
  const site_id nearest =
      viewer.session.nearest_site < site_count ? viewer.session.nearest_site : map_.own_site();
  if (const site_id first = left.only_site.value_or(nearest); open(first)) {
    return first;
  }
  lowest<double> best;
  for (site_id site = 0; site < site_count && !left.only_site; ++site) {
    if (open(site)) {
      best.offer(site, site_rank(viewer.key, site, cluster::round_trip_ms(map_.map(), nearest, site)));
    } else if (viewer.joining && !left.only_self && site != map_.own_site() && loads_.site_missing(site)) {
      // It may have lost only the origins, in which case its answer makes it a candidate for later viewers.
      if (const auto gateway = gateway_of(site)) {
        request_load(*gateway);
      }
    }
  }
  return best.id;
}

std::optional<node_id> candidate_picker::next_site_peer(const admission_request& viewer, pass current,
                                                        const scope& left) {
  const auto home = current.wanted == need::roomy ? awaiting_home(viewer) : std::nullopt;
  const load site = loads_.of_own_site();
  // Joiners whom their owner cannot take stay together, so that their composite travels to few machines.
  // They fill those below the mean, which leaves the rest of a fair share to each owner's own.
  const std::uint64_t key = viewer.joining ? viewer.choice.packed() : viewer.key;
  // Joiners whom nobody can serve on time are spread by slots. Bounds that are still falling say little.
  const auto weight = [by_slots = viewer.joining && current.wanted == need::slot](const load& of) {
    return by_slots ? of.viewers + of.room_for(need::slot) : of.bound;
  };
  lowest<std::tuple<bool, bool, bool, double>> best;
  for (const node_id peer : map_.machines_of(map_.own_site())) {
    if (peer != map_.self() &&
        (left.only_self || (left.needs_hint && has_refused(by_site_peer_, peer, current.wanted)))) {
      continue;
    }
    const load hint = loads_.of_peer(peer);
    const bool hopeful = current.doubts_hints
                             ? peer != map_.self() && map_.node(peer).state() == cluster::active
                             : hint.room_for(current.wanted) > 0;
    if (hopeful && home.value_or(peer) == peer && !absl::c_linear_search(left.tried_machines, peer) &&
        (!viewer.avoids_impaired || !hint.wholly_impaired()) && answers(peer, current.wanted)) {
      const bool over_share = hint.viewers >= fair_share(site.viewers, weight(hint), weight(site));
      const bool over_mean = viewer.joining && std::uint64_t{hint.viewers} * weight(site) >
                                                   std::uint64_t{site.viewers} * weight(hint);
      best.offer(peer, {over_share, !suits(peer, viewer), over_mean, machine_rank(key, peer, weight(hint))});
    }
  }
  return best.id;
}

/// A viewer who drifts home waits its turn at the machine that it came from, while that has space.
std::optional<node_id> candidate_picker::awaiting_home(const admission_request& viewer) const {
  const cluster::shard_entry* shard = shard_of(map_, viewer.session.session);
  if (viewer.joining || shard == nullptr) {
    return std::nullopt;
  }
  const node_id home = shard->home();
  const load hint = loads_.of_peer(home);
  return hint.machines > 0 && hint.viewers < roomy_below(hint.bound) ? std::optional(home) : std::nullopt;
}

bool candidate_picker::suits(node_id machine, const admission_request& viewer) const {
  if (viewer.joining) {
    return viewer.owner == machine;
  }
  const cluster::shard_entry* shard = shard_of(map_, viewer.session.session);
  return shard != nullptr && absl::c_linear_search(shard->replicas(), machine);
}

std::optional<node_id> candidate_picker::gateway_of(site_id site) const {
  for (const node_id gateway : gateways_of(map_, site, map_.own_site())) {
    const auto silent = silent_until_ms_.find(gateway);
    if (silent == silent_until_ms_.end() || silent->second <= clock_.now_ms()) {
      return gateway;
    }
  }
  return std::nullopt;
}

bool candidate_picker::answers(node_id peer, need wanted) const {
  if (peer == map_.self()) {
    return true;
  }
  if (peers_.unreachable(peer)) {
    health_.missed(peer);  // so that it is probed
    return false;
  }
  // A new suspect may only be in the middle of a burst, so it is still asked when the need is great.
  const auto suspected_ms = health_.suspected_ms(peer);
  return !suspected_ms || (wanted >= need::slot && *suspected_ms < tune::max_peer_timeout_ms());
}

void candidate_picker::request_load(node_id peer) {
  millis& requested_ms = load_requested_ms_[peer];
  if (clock_.now_ms() - requested_ms >= 2 * tune::probe_every_ms() &&
      load_requests_.available(clock_.now_ms()) > 0) {
    requested_ms = clock_.now_ms();
    load_requests_.spend(requested_ms);
    post_.parcel_for(peer).set_wants_load(true);
  }
}

}  // namespace touchline::placement
