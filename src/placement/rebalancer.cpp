#include "placement/rebalancer.h"

#include <algorithm>
#include <array>

#include "placement/rendezvous_hash.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::placement {
namespace {

constexpr millis tick_ms = 200;
/// Arrivals over the bound are gathered for only this long: they should be gone before the next burst.
constexpr millis wave_ms = 30;
constexpr std::uint64_t ticks_per_second = 1000 / tick_ms;
constexpr std::size_t least_searches_at_once = 256;
constexpr std::size_t most_arrivals_remembered = 100'000;
/// By then its old machine can see that the viewer has gone, and the rest of its wave has landed.
constexpr millis settle_after_ms = 2500;
constexpr millis dwell_ms = 30'000;
/// Each second, at most one viewer in this many of the capacity is sent home.
constexpr std::uint32_t drift_divisor = 25;

/// And at most one in this many of its viewers is moved for lateness.
constexpr std::uint32_t shed_divisor = 50;

constexpr std::array reason_names{"drain", "displaced", "late", "homeward"};

/// Viewers of a late machine leave its site only if the whole site is late.
plan relief_plan(const load& own_site) {
  return {{.wanted = need::roomy, .own_site_only = own_site.room_for(need::on_time) > 0}};
}

}  // namespace

rebalancer::rebalancer(util::scheduler& clock, const cluster::map_view& map, viewer_host& machine,
                       const admission_controller& door, load_table& hints, placement_search& places,
                       const failover_policy& routes)
    : clock_(clock),
      map_(map),
      machine_(machine),
      door_(door),
      hints_(hints),
      places_(places),
      routes_(routes),
      ticker_(clock),
      wave_(clock) {
  ticker_.every(tick_ms, [this] { tick(); });
}

void rebalancer::turned_up(const session_id& session) {
  has_displaced_ = true;
  if (machine_.seated() >= door_.bounds().bound() && !wave_.pending()) {
    wave_.once(wave_ms, [this] { rehouse_displaced(); });
  }
  if (arrivals_.size() < most_arrivals_remembered) {
    arrivals_.push_back({session, clock_.now_ms()});
  }
}

void rebalancer::tick() {
  ++ticks_;
  release_old_places();
  const cluster::node_state state = map_.node(map_.self()).state();
  if (state == cluster::draining || state == cluster::removed) {
    drain();
    return;
  }
  if (has_displaced_) {
    rehouse_displaced();
  }
  if (ticks_ % ticks_per_second != 0) {
    return;
  }
  if (searching_.empty() && door_.bounds().running_late()) {
    shed();
  }
  if (hints_.network_calm() && searching_.empty()) {
    drift_home();
  }
}

/// A viewer who fails over leaves a seat at each live machine that it tried, this one included if it has gone
/// on again. After a mass reconnect those would count everyone twice for half a minute.
void rebalancer::release_old_places() {
  while (!arrivals_.empty() && clock_.now_ms() - arrivals_.front().at_ms >= settle_after_ms) {
    const session_id session = arrivals_.front().session;
    arrivals_.pop_front();
    const std::uint32_t seated = machine_.seated();
    machine_.release(session);
    if (machine_.seated() < seated) {
      continue;  // it has gone on, so its old seat may be its only one, and must not go to a joiner
    }
    for (const node_id keeper : route_of(map_, session, map_.self())) {
      if (routes_.works(keeper)) {
        places_.release(session, keeper);
      }
    }
  }
}

void rebalancer::drain() {
  for (const viewer_slot& viewer : seats_where([](const viewer_slot&) { return true; })) {
    if (viewer.movable) {
      if (!start(viewer, reason::drain, {{need::on_time}, {need::seat}}) && !searching_.empty()) {
        return;
      }
    } else if (const auto to = routes_.successor(viewer.session.session)) {
      move(viewer.session.session, *to, reason::drain);
    }
  }
}

void rebalancer::rehouse_displaced() {
  std::vector<viewer_slot> displaced =
      seats_where([](const viewer_slot& viewer) { return viewer.displaced; });
  has_displaced_ = !displaced.empty() || !searching_.empty();
  std::size_t over_limit = staying_over(door_.bounds().limit());
  std::size_t over_bound = staying_over(door_.bounds().bound());
  std::ranges::sort(displaced, std::greater{}, &viewer_slot::since_ms);
  const plan relief = relief_plan(hints_.of_own_site());
  bool hopeful = true;
  for (const viewer_slot& viewer : displaced) {
    if (hopeful && over_bound > 0 && viewer.movable) {
      hopeful =
          start(viewer, reason::displaced, over_limit > 0 ? plan{{need::on_time}, {need::seat}} : relief);
      over_bound -= hopeful ? 1 : 0;
      over_limit -= hopeful && over_limit > 0 ? 1 : 0;
    } else if (over_limit == 0 && searching_.empty() &&
               clock_.now_ms() - viewer.since_ms >= settle_after_ms) {
      machine_.settle(viewer.session.session);
    }
  }
}

/// Those with the rarest combinations go first, since each takes a composite with it. They go only to a
/// machine that is at ease: when all are late, a move is one more cost and no relief.
void rebalancer::shed() {
  const std::size_t excess = staying_over(door_.bounds().bound());
  if (excess == 0) {
    return;
  }
  absl::flat_hash_map<combination, std::uint32_t> audience;
  std::vector<viewer_slot> candidates = seats_where([&](const viewer_slot& viewer) {
    ++audience[viewer.choice];
    return has_dwelt(viewer);
  });
  std::ranges::sort(candidates, {}, [&](const viewer_slot& viewer) { return audience.at(viewer.choice); });
  const std::size_t budget = std::max(1U, machine_.seated() / shed_divisor);
  candidates.resize(std::min({candidates.size(), excess, budget}));
  const plan relief = relief_plan(hints_.of_own_site());
  for (const viewer_slot& viewer : candidates) {
    if (!start(viewer, reason::late, relief)) {
      return;
    }
  }
}

void rebalancer::drift_home() {
  const load site = hints_.of_own_site();
  const std::size_t over_share = staying_over(fair_share(site.viewers, door_.bounds().bound(), site.bound));
  std::size_t budget = std::max(1U, door_.bounds().capacity() / drift_divisor);
  std::size_t local_budget = over_share;
  for (const viewer_slot& viewer :
       seats_where([&](const viewer_slot& each) { return may_drift(each, over_share > 0); })) {
    const bool local = viewer.session.nearest_site == map_.own_site();
    if (budget > 0 && (!local || local_budget > 0) && start(viewer, reason::homeward, {{need::roomy}})) {
      --budget;
      local_budget -= local ? 1 : 0;
    }
  }
}

bool rebalancer::may_drift(const viewer_slot& viewer, bool over_share) const {
  const site_id nearest = viewer.session.nearest_site;
  if (nearest != map_.own_site()) {
    return has_dwelt(viewer) && hints_.site_reports(nearest) &&
           hints_.site_may_have_room(nearest, need::roomy);
  }
  // Inside a site a move gains nothing but evenness.
  const cluster::shard_entry* shard = shard_of(map_, viewer.session.session);
  if (!over_share || shard == nullptr || shard->home() == map_.self() || !has_dwelt(viewer)) {
    return false;
  }
  const load home = hints_.of_mate(shard->home());
  return home.room_for(need::roomy) > 0 && std::uint64_t{home.viewers + 1} * door_.bounds().bound() <
                                               std::uint64_t{machine_.seated()} * home.bound;
}

bool rebalancer::has_dwelt(const viewer_slot& viewer) const {
  return viewer.movable && clock_.now_ms() - viewer.since_ms >= dwell_ms;
}

std::vector<viewer_slot> rebalancer::seats_where(const seat_filter& wanted) const {
  std::vector<viewer_slot> found;
  machine_.for_each_seat([&](const viewer_slot& viewer) {
    if (wanted(viewer) && !searching_.contains(viewer.session.session)) {
      found.push_back(viewer);
    }
    return true;
  });
  return found;
}

std::size_t rebalancer::staying_over(std::uint32_t bound) const {
  if (machine_.seated() <= bound) {
    return 0;
  }
  std::size_t staying = 0;
  machine_.for_each_seat([&](const viewer_slot& viewer) {
    staying += searching_.contains(viewer.session.session) ? 0 : 1;
    return true;
  });
  return staying - std::min<std::size_t>(staying, bound);
}

bool rebalancer::start(const viewer_slot& viewer, reason why, plan passes) {
  if (searching_.size() >= std::max<std::size_t>(least_searches_at_once, door_.bounds().capacity() / 2)) {
    return false;
  }
  const session_id session = viewer.session.session;
  scope elsewhere{.asked_mates = {map_.self()}};
  if (why == reason::homeward) {
    elsewhere.only_site = viewer.session.nearest_site;
  }
  // Keyed by shard, so that a shard's viewers end up together and few machines must talk to its keepers.
  const admission_request moving{.session = viewer.session, .choice = viewer.choice, .key = session.shard};
  searching_.insert(session);
  places_.find(moving, std::move(passes), elsewhere, [this, session, why](std::optional<placed> found) {
    searching_.erase(session);
    if (found) {
      move(session, found->machine, why);
    } else if (const auto to = why == reason::drain ? routes_.successor(session) : std::nullopt) {
      move(session, *to, why);
    }
  });
  return searching_.contains(session);
}

void rebalancer::move(const session_id& session, node_id to, reason why) {
  const char* name = reason_names.at(static_cast<std::size_t>(why));
  util::counter("touchline_moves_total", "Viewers sent to another machine.", {{"reason", name}}).Increment();
  log::info("moving a viewer", {{"reason", name}, {"to", map_.node(to).name()}});
  machine_.move(session, to);
}

}  // namespace touchline::placement
