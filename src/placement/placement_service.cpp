#include "placement/placement_service.h"

#include <algorithm>
#include <random>

#include "placement/rebalancer.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::placement {
namespace {

constexpr int least_retry_s = 2;
constexpr int least_retry_spread_s = 6;
constexpr int most_retry_spread_s = 28;
/// The spread widens by a second for this many refusals a second, so a bigger crowd comes back no faster.
constexpr int refusals_per_spread_s = 10;
/// Displaced viewers may fill a machine to this many times its capacity before they are sent on.
constexpr std::uint64_t reserve_factor = 2;

prometheus::Counter& joins_counter(const char* outcome) {
  return util::counter("touchline_joins_total", "Joins that this machine received.", {{"outcome", outcome}});
}

/// A join leaves a site that has seats only if that site is very late, and then only for one that is at ease.
plan join_plan(const load& own_site) {
  const pass first = own_site.full_by_lateness() ? pass{.wanted = need::roomy}
                                                 : pass{.wanted = need::on_time, .own_site_only = true};
  return {first,
          {.wanted = need::seat, .own_site_only = true},
          {.wanted = need::on_time},
          {.wanted = need::seat},
          {.wanted = need::any_seat},
          {.wanted = need::any_seat, .doubts_hints = true}};
}

class bounded_director final : public placement_service {
 public:
  bounded_director(util::scheduler& clock, rpc::transport& peers, cluster::map_view& map,
                   cluster::gossip& notes, viewer_host& machine, const options& chosen)
      : clock_(clock),
        map_(map),
        machine_(machine),
        door_(clock, map, machine,
              chosen.capacity != 0 ? chosen.capacity : safe_capacity(chosen.cores, chosen.file_limit)),
        hints_(clock, map, notes, door_),
        places_(clock, peers, map, machine, door_, hints_),
        routes_(clock, peers, map, hints_),
        mover_(clock, map, machine, door_, hints_, places_, routes_),
        random_(chosen.seed + map.self()) {}

  void join(match_id match, combination choice, std::function<void(std::optional<placed>)> done) override {
    const admission_request joiner{
        .session = {.match = match, .nearest_site = map_.own_site(), .first_choice = choice},
        .choice = choice,
        .joining = true,
        .key = random_(),
        .maker = machine_.maker_of(match, choice)};
    places_.find(joiner, join_plan(hints_.of_own_site()), {},
                 [this, done = std::move(done)](std::optional<placed> found) {
                   count_join(found);
                   done(found);
                 });
  }

  int retry_after_s() override {
    const int spread_s = std::clamp(std::max(refusals_, refusals_before_) / refusals_per_spread_s,
                                    least_retry_spread_s, most_retry_spread_s);
    return least_retry_s + std::uniform_int_distribution(0, spread_s)(random_);
  }

  [[nodiscard]] std::vector<node_id> route(const session_claims& session, node_id machine) const override {
    return route_of(map_, session.session, machine);
  }

  std::optional<node_id> turn_away(const session_claims& session) override {
    const cluster::node_state state = map_.node(map_.self()).state();
    std::optional<node_id> to;
    if (state == cluster::draining || state == cluster::removed) {
      to = routes_.successor(session.session);
    } else if (machine_.seated() >= reserve_factor * door_.bounds().limit()) {
      to = routes_.overflow(session.session);
    }
    if (to && routes_.may_send_on(session.session)) {
      log::info("sending on a viewer who turned up", {{"to", map_.node(*to).name()}});
      return to;
    }
    displaced_.Increment();
    mover_.turned_up(session.session);
    return std::nullopt;
  }

  std::optional<node_id> alternative(const session_claims& session) override {
    return routes_.next_keeper(session.session);
  }

  void leave(const session_id& session) override {
    const cluster::shard_entry* shard = shard_of(map_, session);
    if (machine_.vacate(session) && shard != nullptr && shard->home() == map_.self()) {
      return;
    }
    for (const node_id keeper : route_of(map_, session, map_.self())) {
      if (keeper != map_.self()) {
        places_.tell_left(session, keeper);
      }
    }
  }

  [[nodiscard]] std::uint32_t capacity() const override { return door_.bounds().capacity(); }
  [[nodiscard]] std::uint32_t bound() const override { return door_.bounds().bound(); }

 private:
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
  admission_controller door_;
  load_table hints_;
  placement_search places_;
  failover_policy routes_;
  rebalancer mover_;
  std::mt19937_64 random_;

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

std::unique_ptr<placement_service> make_director(util::scheduler& clock, rpc::transport& peers,
                                                 cluster::map_view& map, cluster::gossip& notes,
                                                 viewer_host& machine, options chosen) {
  return std::make_unique<bounded_director>(clock, peers, map, notes, machine, chosen);
}

}  // namespace touchline::placement
