#include "placement/rebalancer.h"

#include <algorithm>
#include <array>

#include "model/tunables.h"
#include "placement/rendezvous_hash.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::placement {
namespace {

/// A viewer who could not hear a healthy site is not sent back there for this long.
constexpr millis avoid_site_ms = 900'000;

constexpr millis tick_ms = 200;
/// Arrivals over the bound are gathered for only this long: they should be gone before the next burst.
constexpr millis wave_ms = 30;
constexpr std::uint64_t ticks_per_second = 1000 / tick_ms;
constexpr std::size_t min_searches_at_once = 256;
constexpr std::size_t max_arrivals_remembered = 100'000;
/// By then its old machine can see that the viewer has gone, and the rest of its wave has landed.
constexpr millis settle_after_ms = 2500;
/// A place goes by itself after half of this, but requests that lay unread at a frozen machine renew it.
constexpr millis old_place_memory_ms = 60'000;
constexpr std::array reason_names{"drain", "displaced", "late", "homeward", "impaired"};

std::size_t a_second(double moves) {
  return std::max<std::size_t>(1, static_cast<std::size_t>(moves));
}

std::size_t excess_of(std::size_t viewers, std::size_t bound) {
  return viewers - std::min(viewers, bound);
}

/// Viewers of a late machine leave its site only if no machine there can take them and stay on time.
plan relief_plan(const load& own_site) {
  return {{.wanted = need::roomy, .own_site_only = own_site.room_for(need::roomy) > 0}};
}

}  // namespace

rebalancer::rebalancer(util::scheduler& clock, const cluster::map_view& map, viewer_host& machine,
                       const admission_controller& admission, load_table& loads, placement_search& search,
                       const failover_policy& failover)
    : clock_(clock),
      map_(map),
      machine_(machine),
      admission_(admission),
      loads_(loads),
      search_(search),
      failover_(failover),
      ticker_(clock),
      wave_(clock) {
  for (const char* name : reason_names) {
    moves_.push_back(
        &util::counter("touchline_moves_total", "Viewers sent to another machine.", {{"reason", name}}));
  }
  ticker_.every(tick_ms, [this] { tick(); });
}

void rebalancer::displaced_arrived(const session_id& session) {
  has_displaced_ = true;
  if (machine_.viewer_count() >= admission_.bound() && !wave_.pending()) {
    wave_.once(wave_ms, [this] {
      // Or every slot would be looked through for nothing.
      if (loads_.may_have_room(need::slot) ||
          (machine_.viewer_count() > admission_.limit_with_slack() && loads_.may_have_room(need::reserve))) {
        relocate_displaced();
      }
    });
  }
  if (arrivals_.size() < max_arrivals_remembered) {
    arrivals_.push_back({session, clock_.now_ms()});
  }
}

void rebalancer::forget_arrival(const session_id& session) {
  std::erase_if(arrivals_, [&session](const arrival& each) { return each.session == session; });
}

void rebalancer::tick() {
  ++ticks_;
  release_old_places();
  release_at_returned_machines();
  const cluster::node_state state = map_.node(map_.self()).state();
  if (state == cluster::draining || state == cluster::removed) {
    drain();
    return;
  }
  has_displaced_ =
      has_displaced_ || (ticks_ % ticks_per_second == 0 && machine_.viewer_count() > admission_.limit());
  // Looking through every slot is work too, so a slow machine does it only once a second.
  if (has_displaced_ && (machine_.on_time() || ticks_ % ticks_per_second == 0)) {
    relocate_displaced();
  }
  if (ticks_ % ticks_per_second != 0) {
    return;
  }
  if (machine_.painter() == painter_state::impaired) {
    evacuate();
  }
  if (searching_.empty() && admission_.bounds().running_late() && loads_.may_have_room(need::roomy)) {
    shed();
  }
  if (loads_.network_calm() && searching_.empty() && machine_.on_time()) {
    return_home();
  }
}

/// A viewer who fails over leaves a slot at each live machine that it tried, this one included if it has gone
/// on again. After a mass reconnect those would count everyone twice for half a minute.
void rebalancer::release_old_places() {
  while (!arrivals_.empty() && clock_.now_ms() - arrivals_.front().at_ms >= settle_after_ms) {
    const session_id session = arrivals_.front().session;
    arrivals_.pop_front();
    const std::uint32_t viewers_before = machine_.viewer_count();
    machine_.release(session);
    if (machine_.viewer_count() < viewers_before) {
      continue;  // it has gone on, so its old slot may be its only one, and must not go to a joiner
    }
    for (const node_id replica : route_of(map_, session, map_.self())) {
      if (failover_.works(replica)) {
        search_.release(session, replica);
      } else if (replica != map_.self()) {
        unreleased& held = unreleased_[replica];
        held.out_of_service_ms = clock_.now_ms();
        if (held.places.size() < max_arrivals_remembered) {
          held.places.push_back({session, clock_.now_ms()});
        }
      }
    }
  }
}

void rebalancer::release_at_returned_machines() {
  const millis now_ms = clock_.now_ms();
  for (auto& [machine, held] : unreleased_) {
    while (!held.places.empty() && now_ms - held.places.front().at_ms > old_place_memory_ms) {
      held.places.pop_front();
    }
    if (!failover_.works(machine)) {
      held.out_of_service_ms = now_ms;
    } else if (now_ms - held.out_of_service_ms >= settle_after_ms) {
      for (const arrival& each : std::exchange(held.places, {})) {
        search_.release(each.session, machine);
      }
    }
  }
  std::erase_if(unreleased_, [](const auto& each) { return each.second.places.empty(); });
}

void rebalancer::drain() {
  for (const viewer_slot& viewer : slots_where([](const viewer_slot&) { return true; })) {
    if (viewer.movable) {
      if (!start(viewer, reason::drain, {{need::on_time}, {need::slot}, last_resort, {need::reserve}}) &&
          !searching_.empty()) {
        return;
      }
    } else if (const auto to = failover_.successor(viewer.session.session, avoided(viewer))) {
      move(viewer.session.session, *to, reason::drain);
    }
  }
}

/// Unlike a drain, it leaves those for whom there is no better place.
void rebalancer::evacuate() {
  for (const viewer_slot& viewer : slots_where([this](const viewer_slot& each) {
         return each.movable && machine_.needs_painter(each.session.match);
       })) {
    if (!start(viewer, reason::impaired, {{need::on_time}})) {
      return;
    }
  }
}

void rebalancer::relocate_displaced() {
  // In one pass, since this runs for each wave, when the loop has least time.
  std::size_t staying = 0;
  std::vector<viewer_slot> displaced = slots_where([&staying](const viewer_slot& viewer) {
    ++staying;
    return viewer.displaced;
  });
  has_displaced_ = !displaced.empty() || !searching_.empty();
  std::size_t over_reserve = excess_of(staying, admission_.limit_with_slack());
  std::size_t over_limit = excess_of(staying, admission_.limit());
  std::size_t over_bound = excess_of(staying, admission_.bound());
  std::ranges::sort(displaced, std::greater{}, &viewer_slot::since_ms);
  const plan relief = relief_plan(loads_.of_own_site());
  bool hopeful = true;
  for (const viewer_slot& viewer : displaced) {
    const bool has_landed = clock_.now_ms() - viewer.since_ms >= settle_after_ms;
    if (has_landed && viewer.avoids) {
      machine_.review_avoidance(viewer.session.session);
    }
    if (hopeful && over_bound + over_reserve > 0 && viewer.movable) {
      plan passes = over_limit > 0 ? plan{{need::on_time}, {need::slot}, last_resort} : relief;
      if (over_reserve > 0) {
        passes.push_back({need::reserve});
      }
      hopeful = start(viewer, reason::displaced, std::move(passes));
      const auto leaving = static_cast<std::size_t>(hopeful);
      over_reserve = excess_of(over_reserve, leaving);
      over_bound = excess_of(over_bound, leaving);
      over_limit = excess_of(over_limit, leaving);
    } else if (over_limit + over_reserve == 0 && searching_.empty() && has_landed) {
      machine_.settle(viewer.session.session);
    }
  }
}

/// Those with the rarest combinations go first, since each takes a composite with it. They go only to a
/// machine that will still be on time: when all are late, a move is one more cost and no relief.
void rebalancer::shed() {
  const std::size_t excess = staying_over(admission_.bound());
  if (excess == 0) {
    return;
  }
  absl::flat_hash_map<combination, std::uint32_t> viewers_of;
  std::vector<viewer_slot> candidates = slots_where([&](const viewer_slot& viewer) {
    ++viewers_of[viewer.choice];
    return has_dwelt(viewer);
  });
  std::ranges::sort(candidates, {}, [&](const viewer_slot& viewer) { return viewers_of.at(viewer.choice); });
  const std::size_t budget = a_second(machine_.viewer_count() * tune::shed_share());
  candidates.resize(std::min({candidates.size(), excess, budget}));
  const plan relief = relief_plan(loads_.of_own_site());
  for (const viewer_slot& viewer : candidates) {
    if (!start(viewer, reason::late, relief)) {
      return;
    }
  }
}

void rebalancer::return_home() {
  const load site = loads_.of_own_site();
  const std::size_t over_share = staying_over(fair_share(site.viewers, admission_.bound(), site.bound));
  std::size_t budget = a_second(admission_.bounds().capacity() * 2 * tune::shed_share());
  std::size_t local_budget = over_share;
  for (const viewer_slot& viewer :
       slots_where([&](const viewer_slot& each) { return may_return(each, over_share > 0); })) {
    const bool local = viewer.session.nearest_site == map_.own_site();
    if (budget > 0 && (!local || local_budget > 0) && start(viewer, reason::homeward, {{need::roomy}})) {
      --budget;
      local_budget -= local ? 1 : 0;
    }
  }
}

bool rebalancer::may_return(const viewer_slot& viewer, bool over_share) const {
  const site_id nearest = viewer.session.nearest_site;
  if (nearest != map_.own_site()) {
    return has_dwelt(viewer) && avoided(viewer) != nearest && loads_.site_reports(nearest) &&
           loads_.site_may_have_room(nearest, need::roomy);
  }
  // Inside a site a move gains nothing but evenness.
  const cluster::shard_entry* shard = shard_of(map_, viewer.session.session);
  if (!over_share || shard == nullptr || shard->home() == map_.self() || !has_dwelt(viewer)) {
    return false;
  }
  const load home = loads_.of_peer(shard->home());
  return home.room_for(need::roomy) > 0 && std::uint64_t{home.viewers + 1} * admission_.bound() <
                                               std::uint64_t{machine_.viewer_count()} * home.bound;
}

std::optional<site_id> rebalancer::avoided(const viewer_slot& viewer) const {
  return clock_.now_ms() - viewer.since_ms < avoid_site_ms ? viewer.avoids : std::nullopt;
}

bool rebalancer::has_dwelt(const viewer_slot& viewer) const {
  return viewer.movable && clock_.now_ms() - viewer.since_ms >= tune::dwell_ms();
}

std::vector<viewer_slot> rebalancer::slots_where(const slot_filter& wanted) const {
  std::vector<viewer_slot> found;
  machine_.for_each_slot([&](const viewer_slot& viewer) {
    if (!searching_.contains(viewer.session.session) && wanted(viewer)) {
      found.push_back(viewer);
    }
    return true;
  });
  return found;
}

std::size_t rebalancer::staying_over(std::uint32_t bound) const {
  if (machine_.viewer_count() <= bound) {
    return 0;
  }
  std::size_t staying = 0;
  machine_.for_each_slot([&](const viewer_slot& viewer) {
    staying += searching_.contains(viewer.session.session) ? 0 : 1;
    return true;
  });
  return excess_of(staying, bound);
}

bool rebalancer::start(const viewer_slot& viewer, reason why, plan passes) {
  if (searching_.size() >= std::max<std::size_t>(min_searches_at_once, admission_.bounds().capacity() / 2)) {
    return false;
  }
  const session_id session = viewer.session.session;
  scope elsewhere{.tried_machines = {map_.self()}};
  if (why == reason::homeward) {
    elsewhere.only_site = viewer.session.nearest_site;
  }
  // Keyed by shard, so that a shard's viewers end up together and few machines must talk to its replicas.
  const admission_request moving{
      .session = viewer.session, .choice = viewer.choice, .key = session.shard, .avoids = avoided(viewer)};
  searching_.insert(session);
  search_.find(moving, std::move(passes), elsewhere,
               [this, session, why, avoids = moving.avoids](std::optional<placed> found) {
                 searching_.erase(session);
                 if (found) {
                   move(session, found->machine, why);
                 } else if (const auto to =
                                why == reason::drain ? failover_.successor(session, avoids) : std::nullopt) {
                   move(session, *to, why);
                 }
               });
  return searching_.contains(session);
}

void rebalancer::move(const session_id& session, node_id to, reason why) {
  const char* name = reason_names.at(static_cast<std::size_t>(why));
  moves_.at(static_cast<std::size_t>(why))->Increment();
  log::info("moving a viewer", {{"reason", name}, {"to", map_.node(to).name()}});
  machine_.move(session, to);
}

}  // namespace touchline::placement
