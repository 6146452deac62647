#include "placement/rebalancer.h"

#include <algorithm>
#include <array>

#include "model/tunables.h"
#include "placement/old_places.h"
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

void rebalancer::displaced_arrived() {
  has_displaced_ = true;
  if (machine_.viewer_count() >= admission_.firm_bound() && !wave_.pending()) {
    wave_.once(wave_ms, [this] {
      // Or every slot would be looked through for nothing.
      if (may_move() &&
          (loads_.may_have_room(need::slot) || (machine_.viewer_count() > admission_.limit_with_slack() &&
                                                loads_.may_have_room(need::reserve)))) {
        relocate_displaced();
      }
    });
  }
}

void rebalancer::tick() {
  const bool whole_second = ++ticks_ % ticks_per_second == 0;
  if (map_.leaving()) {
    drain();
    return;
  }
  if (!may_move()) {
    return;
  }
  if (const std::optional<std::uint32_t> kept = machine_.most_kept()) {
    thin_out(*kept);
  }
  has_displaced_ = has_displaced_ || (whole_second && machine_.viewer_count() > admission_.firm_limit());
  // Looking through every slot is work too, so a slow machine does it only once a second.
  if (has_displaced_ && (machine_.on_time() || whole_second)) {
    relocate_displaced();
  }
  if (!whole_second) {
    return;
  }
  if (machine_.painter() == painter_state::impaired) {
    evacuate();
  }
  if (searching_.empty() && admission_.bounds().running_late() && loads_.may_have_room(need::roomy)) {
    shed();
  }
  if (searching_.empty() && machine_.on_time()) {
    return_home();
  }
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

/// The last to have come go first, and only to where they will be on time. A stock player comes back for each
/// segment and is sent on by the hints, so no place is reserved for it.
void rebalancer::thin_out(std::uint32_t kept) {
  if (machine_.viewer_count() <= kept || !loads_.may_have_room(need::on_time)) {
    return;
  }
  std::vector<viewer_slot> leaving = slots_where([](const viewer_slot&) { return true; });
  std::ranges::sort(leaving, std::greater{}, &viewer_slot::since_ms);
  leaving.resize(excess_of(leaving.size(), kept));
  for (const viewer_slot& viewer : leaving) {
    if (viewer.movable) {
      if (!start(viewer, reason::late, {{need::on_time}})) {
        return;
      }
    } else if (const auto to = failover_.overflow(viewer.session.session, avoided(viewer), need::on_time)) {
      loads_.expect_one(*to);
      move(viewer.session.session, *to, reason::late);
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
  std::size_t over_limit = excess_of(staying, admission_.firm_limit());
  std::size_t over_bound = excess_of(staying, admission_.firm_bound());
  std::ranges::sort(displaced, std::greater{}, &viewer_slot::since_ms);
  const plan relief = relief_plan(loads_.of_own_site());
  // While only an estimate is exceeded they stay displaced, so that they can still go if it proves right.
  const bool seems_to_fit = staying <= admission_.limit() && over_reserve == 0;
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
    } else if (seems_to_fit && searching_.empty() && has_landed) {
      machine_.settle(viewer.session.session);
    }
  }
}

/// Those with the rarest combinations go first, since each takes a composite with it. They go only to a
/// machine that will still be on time: when all are late, a move is one more cost and no relief.
void rebalancer::shed() {
  const std::size_t excess = staying_over(admission_.firm_bound());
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
  std::size_t budget = a_second(admission_.bounds().capacity() * 2 * tune::shed_share());
  for (const viewer_slot& viewer :
       slots_where([&](const viewer_slot& each) { return may_return(each, site); })) {
    // Each search that has begun counts in the hints, which may by now show no more room.
    if (budget > 0 && may_return(viewer, site) && start(viewer, reason::homeward, {{need::roomy}})) {
      --budget;
    }
  }
}

bool rebalancer::may_return(const viewer_slot& viewer, const load& site) const {
  const site_id nearest = viewer.session.nearest_site;
  if (nearest != map_.own_site()) {
    return has_dwelt(viewer) && avoided(viewer) != nearest && loads_.site_is_steady(nearest) &&
           loads_.site_may_have_room(nearest, need::roomy);
  }
  // Inside a site it goes back to its shard's home, whose rounds then serve it, unless that has its share.
  const cluster::shard_entry* shard = shard_of(map_, viewer.session.session);
  if (shard == nullptr || shard->home() == map_.self() || !has_dwelt(viewer) ||
      !loads_.peer_is_steady(shard->home())) {
    return false;
  }
  const load home = loads_.of_peer(shard->home());
  return home.room_for(need::roomy) > 0 && home.viewers < fair_share(site.viewers, home.bound, site.bound);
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
  search_.find(moving, std::move(passes), elsewhere, why == reason::drain ? charged::none : charged::all,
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
