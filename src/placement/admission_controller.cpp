#include "placement/admission_controller.h"

#include <cmath>

#include "model/tunables.h"
#include "util/assert.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::placement {
namespace {

/// A viewer who is moved comes with its next request. One that does not had already gone.
constexpr millis move_within_ms = 4 * segment_period_ms;
constexpr millis measure_every_ms = 200;

util::token_bucket optional_move_allowance(std::uint32_t capacity, millis now_ms) {
  const double per_second = std::max(1.0, capacity * 1000.0 / static_cast<double>(tune::dwell_ms()));
  return {per_second, 2 * per_second, now_ms};
}

prometheus::Gauge& bound_gauge() {
  static auto& gauge = util::gauge("touchline_load_bound", "Viewers that this machine can serve on time.");
  return gauge;
}

}  // namespace

admission_controller::admission_controller(util::scheduler& clock, cluster::map_view& map,
                                           viewer_host& machine, std::uint32_t capacity)
    : clock_(clock),
      map_(map),
      machine_(machine),
      bounds_(capacity),
      optional_moves_(optional_move_allowance(capacity, clock.now_ms())),
      measurer_(clock) {
  bound_gauge().Set(capacity);
  find_home_shards();
  show_capacity();
  map.watch([this] {
    find_home_shards();
    show_capacity();
  });
  measurer_.every(measure_every_ms, [this] {
    release_no_shows();
    if (const std::optional<pressure> window = machine_.take_window()) {
      measure(*window);
    }
  });
}

std::optional<session_id> admission_controller::admit(const admission_request& viewer, need wanted) {
  if (own_load().room_for(wanted) == 0 || !(viewer.connected || machine_.accepts_promptly()) ||
      (viewer.avoids_impaired && machine_.painter() == painter_state::impaired)) {
    return std::nullopt;
  }
  if (viewer.joining && !network_has_room()) {
    return std::nullopt;
  }
  if (wanted == need::roomy) {
    optional_moves_.spend(clock_.now_ms());
  }
  session_claims session = viewer.session;
  if (viewer.joining) {
    session.session = new_session(viewer.loop);
  } else {
    movers_.push_back({session.session, clock_.now_ms() + move_within_ms});
  }
  // One who is given a place in the reserve is still displaced, so it moves on when there is a better one.
  machine_.reserve({.session = session,
                    .choice = viewer.choice,
                    .displaced = wanted == need::reserve,
                    .avoids = viewer.avoids},
                   viewer.joining);
  TOUCHLINE_ASSERT(machine_.viewer_count() <= bounds_.capacity());
  return session.session;
}

/// A machine that comes back with no stated rate has measured nothing. If most others find their links full,
/// it is probably behind the same one. So until it has had time to measure, it shares their limits, and adds
/// nothing to them.
void admission_controller::assume_limit(const load& network, const load& own) {
  constexpr std::uint32_t min_witnesses =
      20;  // for each machine, since a few viewers' own lines can all be slow
  const std::uint32_t others = network.machines - own.machines;
  const bool others_are_full = 2 * (network.full_links - own.full_links) > others &&
                               network.viewers - own.viewers >= min_witnesses * others;
  // One that has only lost the feed keeps its viewers and its own measure. After a cut that is every machine,
  // and they would share a sum of nothing.
  const bool out_of_service = own.machines == 0 && own.bound == 0;
  if (own.viewers == 0 ? others_are_full : out_of_service) {
    assumes_until_ms_ = clock_.now_ms() + tune::dwell_ms();
  }
  // The others seem to have room as soon as viewers have moved here, since they remember a larger share.
  if (others_are_full && clock_.now_ms() < assumes_until_ms_) {
    shares_until_ms_ = clock_.now_ms() + tune::estimate_life_ms();
  }
  const bool assumes = others > 0 && machine_.link_mbit_s() == 0 && clock_.now_ms() < shares_until_ms_;
  assumed_limit_ = assumes ? (network.limit - own.limit) / (others + 1) : UINT32_MAX;
}

void admission_controller::set_network(const load& network, const load& own, std::uint32_t edges) {
  assume_limit(network, own);
  // The viewers of absent machines are in the room that was kept for them, so those machines' limits stand.
  const double whole = (1 - machine_.freed_share()) * edges / std::max(network.machines, 1U);
  mean_limit_ = static_cast<std::int64_t>(network.limit / std::max(network.machines, 1U));
  others_room_ = std::llround(static_cast<double>(network.limit) * std::max(whole, 1.0)) - network.viewers -
                 (static_cast<std::int64_t>(own.limit) - own.viewers);
  others_room_ -= assumed_limit_ != UINT32_MAX ? std::max<std::int64_t>(assumed_limit_, mean_limit_) : 0;
}

bool admission_controller::network_has_room() const {
  // An empty machine's own limit is for the dearest match, which may not be what people watch.
  const std::int64_t viewers = machine_.viewer_count();
  return others_room_ + std::max<std::int64_t>(fitting(), viewers == 0 ? mean_limit_ : 0) > viewers;
}

load admission_controller::own_load() const {
  load own = own_places();
  own.limit = (own.machines > 0 || own.bound > 0) && assumed_limit_ == UINT32_MAX ? fitting() : 0;
  own.link_mbit_s = own.machines * std::llround(machine_.link_mbit_s());
  own.full_links = own.link_room < 0 ? 1 : 0;
  const painter_state painter = machine_.painter();
  own.sound = painter == painter_state::sound ? own.machines : 0;
  own.impaired = painter == painter_state::impaired ? own.machines : 0;
  return own;
}

load admission_controller::own_places() const {
  const std::uint32_t viewers = machine_.viewer_count();
  if (map_.node(map_.self()).state() != cluster::active || home_shards_.empty() ||
      !machine_.takes_viewers()) {
    return {.viewers = viewers};
  }
  const auto under = [&](std::uint32_t most) {
    most = std::min(most, bounds_.capacity());
    return most - std::min(most, viewers);
  };
  const std::uint32_t most = limit();
  const std::uint32_t slots = under(most);
  const std::uint32_t bound = std::min(bounds_.bound(), most);
  if (const std::optional<std::uint32_t> kept = machine_.most_kept()) {
    return {.viewers = viewers, .bound = std::min(bound, *kept), .machines = 1, .room = {0, 0, 0, slots}};
  }
  if (machine_.joins_must_wait()) {
    return {.viewers = viewers,
            .bound = bound,
            .machines = 1,
            .room = {0, 0, 0, 0, under(machine_.limit_with_reserve())},
            .link_room = machine_.link_room()};
  }
  if (!machine_.serving()) {
    return {.viewers = viewers, .bound = bound, .room = {0, 0, 0, slots}};
  }
  const std::uint32_t roomy = std::min<std::uint32_t>(
      under(std::min(roomy_below(bound), bounds_.takes_up_to())), optional_moves_.available(clock_.now_ms()));
  const std::uint32_t for_joins = slots > 0 ? slots : under(machine_.limit_beside_guests());
  return {.viewers = viewers,
          .bound = bound,
          .machines = 1,
          .room = {roomy, under(bound), slots, for_joins, under(machine_.limit_with_reserve())},
          .link_room = machine_.link_room()};
}

void admission_controller::find_home_shards() {
  home_shards_.clear();
  for (int shard = 0; shard < map_.map().shards_size(); ++shard) {
    if (const cluster::shard_entry& entry = map_.map().shards(shard);
        entry.home() == map_.self() && !entry.founding()) {
      home_shards_.push_back(shard);
    }
  }
}

void admission_controller::show_capacity() const {
  const bool in_service = map_.node(map_.self()).state() == cluster::active;
  util::gauge("touchline_load_limit_with_reserve",
              "Viewers that this machine can carry once others are lost: none while it is out of service.")
      .Set(in_service ? std::min(machine_.limit_with_reserve(), bounds_.capacity()) : 0);
  util::gauge("touchline_capacity", "Viewers that this machine admits: none while it is out of service.")
      .Set(in_service ? bounds_.capacity() : 0);
}

void admission_controller::release_no_shows() {
  for (; !movers_.empty() && movers_.front().by_ms <= clock_.now_ms(); movers_.pop_front()) {
    machine_.release(movers_.front().session, nullptr);
  }
}

void admission_controller::measure(const pressure& window) {
  const std::uint32_t before = bounds_.bound();
  bounds_.observe(window, machine_.viewer_count());
  bound_gauge().Set(bound());
  limit_gauge_.Set(limit());
  show_capacity();
  if (bounds_.bound() < before) {
    log::warn("running late, so the load bound falls",
              {{"bound", bounds_.bound()}, {"join_limit", limit()}, {"late_ms", window.late_ms}});
  } else if (bounds_.bound() > before && bounds_.bound() == bounds_.capacity()) {
    log::info("the load bound is back at capacity", {{"bound", bounds_.bound()}});
  }
}

session_id admission_controller::new_session(std::optional<std::uint32_t> loop) {
  return {.shard = home_shards_[joins_++ % home_shards_.size()],
          .join_epoch = static_cast<std::uint32_t>(map_.map().epoch()),
          .random = machine_.draw_random(loop)};
}

}  // namespace touchline::placement
