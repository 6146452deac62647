#include "placement/bounded_placement.h"

#include <algorithm>

#include "model/tunables.h"
#include "util/log.h"

namespace touchline::placement {
namespace {

constexpr int min_retry_s = 2;
constexpr int min_retry_spread_s = 6;
constexpr int max_retry_spread_s = 28;
/// The spread widens by a second for this many refusals a second, so a bigger crowd comes back no faster.
constexpr int refusals_per_spread_s = 10;

/// A join leaves a site that has slots only if that site is late, and then only for one that is on time.
plan join_plan(bool site_is_late) {
  const pass first =
      site_is_late ? pass{.wanted = need::roomy} : pass{.wanted = need::on_time, .own_site_only = true};
  return {first,
          {.wanted = need::slot, .own_site_only = true},
          {.wanted = need::on_time},
          {.wanted = need::slot},
          last_resort,
          {.wanted = need::any_slot, .accepts_impaired = true},
          {.wanted = need::any_slot, .doubts_hints = true, .accepts_impaired = true}};
}

/// Other sites may be behind the same bottleneck, and the last to notice it would get the whole crowd. So one
/// that is on time takes these joins only at the pace of optional moves. A late one has measured its limit.
/// One that has only had a slow burst or two takes no optional moves, but still has room for a few joins.
plan join_plan_for_full_network() {
  return {{.wanted = need::slot, .own_site_only = true},
          {.wanted = need::roomy},
          {.wanted = need::slot, .late_sites_only = true},
          {.wanted = need::on_time, .rate_limited = true},
          {.wanted = need::any_slot, .own_site_only = true, .accepts_impaired = true}};
}

/// Some machines may have free places, but others' excess needs them. Only one that a viewer has just left
/// knows better.
plan join_plan_without_room() {
  return {{.wanted = need::any_slot, .own_site_only = true, .accepts_impaired = true},
          {.wanted = need::any_slot, .doubts_hints = true, .accepts_impaired = true}};
}

}  // namespace

prometheus::Counter& bounded_placement::joins_counter(const char* outcome) {
  return util::counter("touchline_joins_total", "Joins that this machine received.", {{"outcome", outcome}});
}

bounded_placement::bounded_placement(util::scheduler& clock, rpc::transport& peers, cluster::map_view& map,
                                     cluster::gossip& notes, cluster::peer_health& health,
                                     viewer_host& machine, const options& chosen)
    : clock_(clock),
      map_(map),
      machine_(machine),
      admission_(clock, map, machine,
                 chosen.capacity != 0 ? chosen.capacity : safe_capacity(chosen.cores, chosen.file_limit)),
      loads_(clock, map, notes, admission_),
      post_(clock, peers, map, health,
            [this](const wire::parcel& parcel, node_id via) {
              old_places_.receive(parcel);
              search_.receive(parcel, via);
            }),
      search_(clock, peers, post_, map, health, machine, admission_, loads_),
      failover_(clock, health, map, loads_),
      old_places_(clock, map, machine, failover_, post_),
      rebalancer_(clock, map, machine, admission_, loads_, search_, failover_),
      joins_(clock, machine),
      surge_(clock, chosen.cores),
      random_(chosen.seed + map.self()) {}

int bounded_placement::retry_after_s() {
  const int spread_s = std::clamp(std::max(refusals_, refusals_before_) / refusals_per_spread_s,
                                  min_retry_spread_s, max_retry_spread_s);
  // Each try costs a handshake, which a full network takes from those who are watching.
  auto seconds = machine_.network_is_full()
                     ? std::uniform_int_distribution(min_retry_spread_s, max_retry_spread_s)
                     : std::uniform_int_distribution(0, spread_s);
  return min_retry_s + seconds(random_);
}

std::optional<node_id> bounded_placement::redirect_unplaced(const session_claims& session, site_left left,
                                                            bool redirected, std::uint64_t resource) {
  const bool overfull =
      !redirected && (judged_slow() || machine_.viewer_count() >= admission_.most_carried()) && !panicking();
  const auto to = redirects_.for_unplaced(session.session, left, overfull, resource);
  if (!to) {
    displaced_arrived(session.session, left.machine);
  }
  return to;
}

void bounded_placement::displaced_arrived(const session_id& session, std::optional<node_id> from) {
  displaced_.Increment();
  old_places_.arrived(session, from);
  rebalancer_.displaced_arrived();
}

void bounded_placement::leave(const session_id& session) {
  const cluster::shard_entry* shard = shard_of(map_, session);
  if (!machine_.vacate(session) || shard == nullptr || shard->home() != map_.self()) {
    old_places_.tell_left(session);
  }
}

bool bounded_placement::should_be_avoided() const {
  if (machine_.painter() != painter_state::impaired) {
    return false;
  }
  const load network = loads_.of_network();
  return network.sound > 0 && network.impaired <= network.sound;
}

bool bounded_placement::has_time_in_hand() const {
  return admission_.own_load().room_for(need::on_time) > 0 && !admission_.bounds().running_late() &&
         machine_.on_time();
}

double bounded_placement::free_share() const {
  const load network = loads_.of_network();
  const double own = limit();
  return std::max(own - machine_.viewer_count(), 0.0) /
         std::max({own, static_cast<double>(network.limit) / std::max(network.machines, 1U), 1.0});
}

void bounded_placement::queue(pending_join join) {
  const millis since_ms = join.since_ms;
  joins_.add(since_ms, [this, join = std::move(join)](bool in_time) {
    if (in_time) {
      place(join);
    } else {
      count_refusal();
      refused_with_room_ = admission_.network_has_room() &&
                           loads_.may_have_room(machine_.network_is_full() ? need::roomy : need::slot);
      join.done(std::nullopt);
      refused_with_room_ = false;
    }
  });
}

plan bounded_placement::plan_for_join() const {
  if (machine_.network_is_full()) {
    return join_plan_for_full_network();
  }
  return admission_.network_has_room() ? join_plan(loads_.own_site_is_late()) : join_plan_without_room();
}

void bounded_placement::place(const pending_join& join) {
  const admission_request joiner{
      .session = {.match = join.match, .nearest_site = map_.own_site(), .first_choice = join.choice},
      .choice = join.choice,
      .joining = true,
      .connected = true,
      .loop = join.loop,
      .key = random_(),
      .owner = surge_.fills_loop() || !search_.can_afford_to_choose()
                   ? map_.self()
                   : machine_.owner_of(join.match, join.choice)};
  search_.find(joiner, plan_for_join(), {}, charged::if_in_vain, [this, join](std::optional<placed> found) {
    if (!found && machine_.joins_must_wait()) {
      queue(join);  // others' joins came in during the search
      return;
    }
    count_join(found);
    if (found) {
      found->standby_after_ms = surge_.book_standby();
    }
    join.done(std::move(found));
  });
}

void bounded_placement::count_join(const std::optional<placed>& found) {
  if (!found) {
    count_refusal();
  } else if (const site_id site = map_.node(found->machine).site(); site != map_.own_site()) {
    spilled_.Increment();
    log::info("spilling a join to another site", {{"site", map_.map().sites(static_cast<int>(site)).name()}});
  } else {
    kept_.Increment();
  }
}

void bounded_placement::count_refusal() {
  refused_.Increment();
  if (const millis second = clock_.now_ms() / 1000; second != refusal_second_) {
    refusals_before_ = second == refusal_second_ + 1 ? refusals_ : 0;
    refusals_ = 0;
    refusal_second_ = second;
    log::warn("refusing joins: no site has room", {{"refused_last_second", refusals_before_}});
  }
  ++refusals_;
}

std::unique_ptr<placement_service> make_placement_service(util::scheduler& clock, rpc::transport& peers,
                                                          cluster::map_view& map, cluster::gossip& notes,
                                                          cluster::peer_health& health, viewer_host& machine,
                                                          options chosen) {
  return std::make_unique<bounded_placement>(clock, peers, map, notes, health, machine, chosen);
}

}  // namespace touchline::placement
