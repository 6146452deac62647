#include "placement/placement_service.h"

#include <algorithm>
#include <random>

#include "model/tunables.h"
#include "placement/join_queue.h"
#include "placement/join_surge.h"
#include "placement/old_places.h"
#include "placement/rebalancer.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::placement {
namespace {

constexpr int min_retry_s = 2;
constexpr int min_retry_spread_s = 6;
constexpr int max_retry_spread_s = 28;
/// The spread widens by a second for this many refusals a second, so a bigger crowd comes back no faster.
constexpr int refusals_per_spread_s = 10;

prometheus::Counter& joins_counter(const char* outcome) {
  return util::counter("touchline_joins_total", "Joins that this machine received.", {{"outcome", outcome}});
}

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

class bounded_placement final : public placement_service {
 public:
  bounded_placement(util::scheduler& clock, rpc::transport& peers, cluster::map_view& map,
                    cluster::gossip& notes, cluster::peer_health& health, viewer_host& machine,
                    const options& chosen)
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

  void join(match_id match, combination choice, std::function<void(std::optional<placed>)> done) override {
    queue({match, choice, clock_.running_ms(), std::move(done)});
  }

  [[nodiscard]] bool refused_with_room() const override { return refused_with_room_; }

  int retry_after_s() override {
    const int spread_s = std::clamp(std::max(refusals_, refusals_before_) / refusals_per_spread_s,
                                    min_retry_spread_s, max_retry_spread_s);
    // Each try costs a handshake, which a full network takes from those who are watching.
    auto seconds = machine_.network_is_full()
                       ? std::uniform_int_distribution(min_retry_spread_s, max_retry_spread_s)
                       : std::uniform_int_distribution(0, spread_s);
    return min_retry_s + seconds(random_);
  }

  [[nodiscard]] std::vector<node_id> route(const session_claims& session, node_id machine) const override {
    return player_routes(map_, session.session.shard, machine, site_neighbours(map_.map()))
        .of(session.session.random);
  }

  std::optional<node_id> redirect_unplaced(const session_claims& session, site_left left, bool redirected,
                                           std::uint64_t resource) override {
    const cluster::node_state state = map_.node(map_.self()).state();
    std::optional<node_id> to;
    const bool leaving = state == cluster::draining || state == cluster::removed;
    if (leaving) {
      to = failover_.successor(session.session, left.site);
    } else if (!redirected && machine_.viewer_count() >= admission_.most_carried() && !search_.panicking()) {
      to = left.guessed ? room_for_stock_player(session.session, left.site, resource)
                        : any_room(session.session, left.site);
    }
    // A stock player brings every request back here, and only the same one coming back is a loop.
    const bool is_counted = left.guessed && !leaving;  // by `room_for_stock_player`
    if (to && (is_counted || failover_.may_redirect(session.session, leaving ? resource : 0))) {
      log::info("redirecting a displaced viewer", {{"to", map_.node(*to).name()}});
      return to;
    }
    displaced_.Increment();
    old_places_.arrived(session.session, left.machine);
    rebalancer_.displaced_arrived();
    return std::nullopt;
  }

  std::optional<node_id> alternative(const session_claims& session,
                                     const std::function<bool(node_id)>& doubts) override {
    return failover_.next_replica(session.session, doubts);
  }

  std::optional<node_id> relief(const session_claims& session) override {
    const auto to =
        search_.panicking() ? std::nullopt : failover_.overflow(session.session, std::nullopt, need::on_time);
    const site_id site = to ? map_.node(*to).site() : 0;
    if (!to || (site != map_.own_site() && !loads_.site_reports(site)) ||
        !failover_.may_redirect(session.session)) {
      return std::nullopt;
    }
    loads_.expect_one(*to);  // no place is reserved, so only this stops a whole burst from following
    return to;
  }

  void lost_place() override { rebalancer_.look_for_displaced(); }
  void passed_on(const session_id& session) override { old_places_.passed_on(session); }

  void leave(const session_id& session) override {
    const cluster::shard_entry* shard = shard_of(map_, session);
    if (!machine_.vacate(session) || shard == nullptr || shard->home() != map_.self()) {
      old_places_.tell_left(session);
    }
  }

  [[nodiscard]] bool should_be_avoided() const override {
    if (machine_.painter() != painter_state::impaired) {
      return false;
    }
    const load network = loads_.of_network();
    return network.sound > 0 && network.impaired <= network.sound;
  }
  [[nodiscard]] bool has_time_in_hand() const override {
    return admission_.own_load().room_for(need::on_time) > 0 && !admission_.bounds().running_late() &&
           machine_.on_time();
  }
  [[nodiscard]] std::uint32_t capacity() const override { return admission_.bounds().capacity(); }
  [[nodiscard]] std::uint32_t limit() const override { return admission_.limit(); }
  [[nodiscard]] std::uint32_t firm_limit() const override { return admission_.firm_limit(); }
  [[nodiscard]] std::uint32_t limit_with_reserve() const override {
    return std::min(machine_.limit_with_reserve(), capacity());
  }
  [[nodiscard]] double free_share() const override {
    const load network = loads_.of_network();
    const double own = limit();
    return std::max(own - machine_.viewer_count(), 0.0) /
           std::max({own, static_cast<double>(network.limit) / std::max(network.machines, 1U), 1.0});
  }
  [[nodiscard]] std::uint32_t bound() const override { return admission_.bound(); }

 private:
  struct pending_join {
    match_id match = 0;
    combination choice;
    millis since_ms = 0;
    std::function<void(std::optional<placed>)> done;
  };

  [[nodiscard]] std::optional<node_id> any_room(const session_id& session,
                                                std::optional<site_id> avoids) const {
    const auto to = failover_.overflow(session, avoids, need::slot);
    return to ? to : failover_.overflow(session, avoids, need::reserve);
  }

  /// It is redirected for each segment. Only the first time needs room, and takes it. One that comes back for
  /// the same resource did not get it there, and is sent somewhere else once.
  std::optional<node_id> room_for_stock_player(const session_id& session,
                                               std::optional<site_id> may_have_left, std::uint64_t resource) {
    const int tries = failover_.times_sent(session, resource);
    if (tries > 1) {
      return std::nullopt;
    }
    std::optional<node_id> to = failover_.last_sent_to(session);
    if (!to || tries > 0) {
      const bool knows_where_it_failed = to.has_value();
      to = any_room(session, to ? map_.node(*to).site() : may_have_left);
      to = to || knows_where_it_failed ? to : any_room(session, std::nullopt);
      if (!to) {
        return std::nullopt;
      }
      loads_.expect_one(*to);
    }
    failover_.note_sent(session, resource, *to);
    return to;
  }

  void queue(pending_join join) {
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

  [[nodiscard]] plan plan_for_join() const {
    if (machine_.network_is_full()) {
      return join_plan_for_full_network();
    }
    return admission_.network_has_room() ? join_plan(loads_.own_site_is_late()) : join_plan_without_room();
  }

  void place(const pending_join& join) {
    const admission_request joiner{
        .session = {.match = join.match, .nearest_site = map_.own_site(), .first_choice = join.choice},
        .choice = join.choice,
        .joining = true,
        .connected = true,
        .key = random_(),
        .owner = surge_.fills_loop() ? map_.self() : machine_.owner_of(join.match, join.choice)};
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

  void count_join(const std::optional<placed>& found) {
    if (!found) {
      count_refusal();
    } else if (const site_id site = map_.node(found->machine).site(); site != map_.own_site()) {
      spilled_.Increment();
      log::info("spilling a join to another site",
                {{"site", map_.map().sites(static_cast<int>(site)).name()}});
    } else {
      kept_.Increment();
    }
  }

  void count_refusal() {
    refused_.Increment();
    if (const millis second = clock_.now_ms() / 1000; second != refusal_second_) {
      refusals_before_ = second == refusal_second_ + 1 ? refusals_ : 0;
      refusals_ = 0;
      refusal_second_ = second;
      log::warn("refusing joins: no site has room", {{"refused_last_second", refusals_before_}});
    }
    ++refusals_;
  }

  util::scheduler& clock_;
  const cluster::map_view& map_;
  viewer_host& machine_;
  admission_controller admission_;
  load_table loads_;
  courier post_;
  placement_search search_;
  failover_policy failover_;
  old_places old_places_;
  rebalancer rebalancer_;
  join_queue joins_;
  join_surge surge_;
  std::mt19937_64 random_;

  bool refused_with_room_ = false;
  millis refusal_second_ = -1;
  int refusals_ = 0;
  int refusals_before_ = 0;

  prometheus::Counter& kept_ = joins_counter("own_site");
  prometheus::Counter& spilled_ = joins_counter("spilled");
  prometheus::Counter& refused_ = joins_counter("refused");
  prometheus::Counter& displaced_ =
      util::counter("touchline_displaced_total", "Viewers who turned up with no place and were served.");
};

}  // namespace

std::unique_ptr<placement_service> make_placement_service(util::scheduler& clock, rpc::transport& peers,
                                                          cluster::map_view& map, cluster::gossip& notes,
                                                          cluster::peer_health& health, viewer_host& machine,
                                                          options chosen) {
  return std::make_unique<bounded_placement>(clock, peers, map, notes, health, machine, chosen);
}

}  // namespace touchline::placement
