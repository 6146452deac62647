#include "placement/failover_policy.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "placement/rendezvous_hash.h"

namespace touchline::placement {
namespace {

constexpr std::size_t max_remembered = 100'000;
constexpr millis forget_period_ms = 10'000;
/// A stock player forgets redirects, and rightly comes back for a playlist and a segment or two at a time.
constexpr int max_redirects = 3;
constexpr millis redirect_span_ms = 500;
constexpr millis wrap_span_ms = 10'000;
constexpr std::size_t replicas_for_two_losses = 5;

bool in_service(const cluster::map_view& map, node_id machine) {
  return map.node(machine).state() == cluster::active;
}

}  // namespace

site_id site_neighbours::nearest_to(site_id site) const {
  const auto [known, added] = nearest_.try_emplace(site);
  if (added) {
    known->second = cluster::sites_near(map_, site).front();
  }
  return known->second;
}

const std::vector<shard_id>& site_neighbours::shards_of(node_id machine) const {
  if (shards_by_home_.empty()) {
    shards_by_home_.resize(map_.nodes_size());
    for (int id = 0; id < map_.shards_size(); ++id) {
      shards_by_home_.at(map_.shards(id).home()).push_back(id);
    }
  }
  return shards_by_home_.at(machine);
}

const cluster::shard_entry* shard_of(const cluster::map_view& map, const session_id& session) {
  const auto& shards = map.map().shards();
  return session.shard < static_cast<shard_id>(shards.size()) ? &shards[static_cast<int>(session.shard)]
                                                              : nullptr;
}

std::vector<node_id> route_of(const cluster::map_view& map, const session_id& session, node_id machine) {
  std::vector<node_id> route{machine};
  const cluster::shard_entry* shard = shard_of(map, session);
  if (shard == nullptr) {
    return route;
  }
  std::ranges::copy_if(shard->replicas(), std::back_inserter(route),
                       [&](node_id replica) { return replica != machine; });
  const site_id site = map.node(machine).site();
  std::ranges::sort(route.begin() + 1, route.end(), {}, [&](node_id replica) {
    return std::tuple(!in_service(map, replica), map.node(replica).site() == site,
                      std::ranges::find(shard->replicas(), replica));
  });
  return route;
}

player_routes::player_routes(const cluster::map_view& map, shard_id shard, node_id machine,
                             const site_neighbours& neighbours)
    : map_(map), route_(route_of(map, {.shard = shard}, machine)) {
  if (route_.size() < replicas_for_two_losses) {
    return;
  }
  const site_id own = map.node(machine).site();
  const auto is_apart = [&](node_id replica) {
    const site_id site = map.node(replica).site();
    return in_service(map, replica) && site != own && !neighbours.are_neighbours(own, site);
  };
  turning_from_ = is_apart(route_[1]) ? 2 : 1;
  turning_to_ = std::stable_partition(route_.begin() + 1, route_.end(), is_apart) - route_.begin();
  // The map is about to redraw a shard that lacks a replica.
  if (turning_from_ == 1 && in_service(map, route_.back())) {
    std::set<node_id> all;
    for (const shard_id each : neighbours.shards_of(machine)) {
      std::ranges::copy_if(shard_of(map, {.shard = each})->replicas(), std::inserter(all, all.end()),
                           is_apart);
    }
    // In a small network, they are this shard's own.
    if (std::ssize(all) > turning_to_ - turning_from_ && shard_of(map, {.shard = shard})->home() == machine) {
      firsts_.assign(all.begin(), all.end());
    }
  }
}

std::vector<node_id> player_routes::of(std::uint64_t random) const {
  std::vector<node_id> route = route_;
  const auto first = route.begin() + turning_from_;
  std::rotate(first, first + static_cast<std::ptrdiff_t>(random % turns()), route.begin() + turning_to_);
  if (!firsts_.empty()) {
    const node_id front = firsts_[random / turns() % firsts_.size()];
    // It takes the place of the replica in its own site, or else of the last.
    const auto place = std::find_if(route.begin() + 1, route.end() - 1, [&](node_id each) {
      return map_.node(each).site() == map_.node(front).site();
    });
    *place = front;
    std::rotate(route.begin() + 1, place, place + 1);
  }
  return route;
}

failover_policy::failover_policy(util::scheduler& clock, cluster::peer_liveness& health,
                                 const cluster::map_view& map, const load_hints& loads)
    : clock_(clock), health_(health), map_(map), loads_(loads), forgetter_(clock) {
  forgetter_.every(forget_period_ms, [this] {
    const auto is_old = [now_ms = clock_.now_ms()](const auto& entry) {
      return entry.second.forget_ms <= now_ms;
    };
    absl::erase_if(recent_, is_old);
    absl::erase_if(sent_, is_old);
    recent_.rehash(0);
  });
}

std::optional<node_id> failover_policy::successor(const session_id& session,
                                                  std::optional<site_id> avoids) const {
  std::vector<node_id> replicas = route_of(map_, session, map_.self());
  std::erase_if(replicas, [this](node_id replica) { return !works(replica); });
  std::ranges::stable_partition(replicas,
                                [&](node_id replica) { return map_.node(replica).site() != avoids; });
  if (!replicas.empty()) {
    const auto answering =
        std::ranges::find_if(replicas, [this](node_id each) { return health_.probe(each); });
    return answering == replicas.end() ? replicas.front() : *answering;
  }
  std::optional<node_id> best;
  const auto rank = [&](node_id machine) { return machine_rank(session.random, machine, 1); };
  for (node_id machine = 0; map_.knows(machine); ++machine) {
    if (map_.node(machine).role() == cluster::edge && works(machine) &&
        (!best || rank(machine) < rank(*best))) {
      best = machine;
    }
  }
  return best;
}

std::optional<node_id> failover_policy::overflow(const session_id& session, std::optional<site_id> avoids,
                                                 need wanted) const {
  std::vector<node_id> open;
  std::ranges::copy_if(map_.machines_of(map_.own_site()), std::back_inserter(open), [&](node_id peer) {
    return works(peer) && loads_.of_peer(peer).room_for(wanted) > 0 && health_.probe(peer);
  });
  if (!open.empty()) {
    return std::ranges::min(open, {}, [&](node_id peer) { return machine_rank(session.random, peer, 1); });
  }
  for (const node_id replica : route_of(map_, session, map_.self())) {
    const site_id site = map_.node(replica).site();
    if (site != map_.own_site() && site != avoids && works(replica) &&
        loads_.site_may_have_room(site, wanted) && health_.probe(replica)) {
      return replica;
    }
  }
  return std::nullopt;
}

std::optional<node_id> failover_policy::next_replica(const session_id& session,
                                                     const std::function<bool(node_id)>& doubts) {
  const cluster::shard_entry* shard = shard_of(map_, session);
  if (shard == nullptr) {
    return successor(session, std::nullopt);
  }
  std::vector<node_id> others(shard->replicas().begin(), shard->replicas().end());
  std::erase_if(others, [&](node_id replica) { return replica != map_.self() && doubts(replica); });
  const auto own = std::ranges::find(others, map_.self());
  const auto ahead = own == others.end() ? others.begin() : own + 1;
  // Going forward in the replicas' order cannot loop.
  if (const auto next = std::find_if(ahead, others.end(), [this](node_id replica) { return works(replica); });
      next != others.end()) {
    return *next;
  }
  // Going back can, and so can trying one that only this machine may be cut off from: do either once.
  std::rotate(others.begin(), ahead, others.end());
  std::erase_if(others,
                [this](node_id replica) { return replica == map_.self() || !in_service(map_, replica); });
  if (others.empty() || !count_redirect(session, 0, 1, wrap_span_ms)) {
    return std::nullopt;
  }
  return std::ranges::min(others, {}, [this](node_id replica) { return !works(replica); });
}

bool failover_policy::may_redirect(const session_id& session, std::uint64_t resource) {
  return count_redirect(session, resource, max_redirects, redirect_span_ms);
}

void failover_policy::note_sent(const session_id& session, std::uint64_t resource, node_id to) {
  count_redirect(session, resource, 0, wrap_span_ms);
  sent_[session] = {.machine = to, .forget_ms = clock_.now_ms() + wrap_span_ms};
}

int failover_policy::times_sent(const session_id& session, std::uint64_t resource) const {
  const auto lately = recent_.find({session, resource});
  return lately != recent_.end() && lately->second.forget_ms > clock_.now_ms() ? lately->second.count : 0;
}

std::optional<node_id> failover_policy::last_sent_to(const session_id& session) const {
  const auto sent = sent_.find(session);
  return sent != sent_.end() && sent->second.forget_ms > clock_.now_ms() && works(sent->second.machine) &&
                 health_.probe(sent->second.machine)
             ? std::optional(sent->second.machine)
             : std::nullopt;
}

bool failover_policy::works(node_id machine) const {
  return machine != map_.self() && health_.in_service(machine) &&
         (map_.node(machine).site() == map_.own_site() || !loads_.site_missing(map_.node(machine).site()));
}

bool failover_policy::count_redirect(const session_id& session, std::uint64_t resource, int limit,
                                     millis span_ms) {
  if (recent_.size() >= max_remembered) {
    recent_.clear();
  }
  redirects& lately = recent_[{session, resource}];
  if (lately.forget_ms <= clock_.now_ms()) {
    lately = {.count = 0, .forget_ms = clock_.now_ms() + span_ms};
  }
  return ++lately.count <= limit;
}

}  // namespace touchline::placement
