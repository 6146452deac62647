#include "edge/load/machine_load.h"

#include "edge/load/loop_placement.h"
#include "model/session_loop.h"
#include "render/render_cache.h"

namespace touchline::edge {

machine_load::machine_load(parts from)
    : parts_(std::move(from)),
      loops_(parts_.loops),
      reserve_(parts_.view),
      sender_(parts_.clock),
      placement_(parts_.clock, parts_.peers, parts_.view, parts_.gossip, parts_.health, *this,
                 parts_.placement),
      self_(parts_.clock, parts_.inbox, *this) {
  work_out_shares();
}

util::address<machine_load> machine_load::introduce(std::uint32_t loop,
                                                    util::address<loop_placement> its_address) {
  loops_.at(loop).address = std::move(its_address);
  return self_.address();
}

std::shared_ptr<const machine_outlook> machine_load::outlook() {
  if (const millis now_ms = parts_.clock.now_ms(); !outlook_ || now_ms != outlook_ms_) {
    outlook_ms_ = now_ms;
    outlook_ = std::make_shared<const machine_outlook>(
        machine_outlook{.capacity = placement_.capacity(),
                        .bound = placement_.bound(),
                        .free_share = placement_.free_share(),
                        .panicking = placement_.panicking(),
                        .judged_slow = placement_.judged_slow(),
                        .has_time_in_hand = placement_.has_time_in_hand(),
                        .should_be_avoided = placement_.should_be_avoided(),
                        .composited_ms = parts_.renderer != nullptr ? parts_.renderer->busy_ms() : 0,
                        .terms = terms_,
                        .hints = {placement_.hints(), parts_.view}});
  }
  return outlook_;
}

void machine_load::take_report(const loop_report& report) {
  viewer_loop& from = loops_.at(report.loop);
  from.load = report.load;
  for (std::deque<std::uint64_t>* orders : {&from.unreported_places, &from.unreported_joins}) {
    orders->erase(orders->begin(), std::ranges::upper_bound(*orders, report.obeyed));
  }
  for (const loop_report::change& each : report.changes) {
    from.places.apply(each, report.obeyed);
  }
  const std::uint32_t firm_before = limits_.firm;
  add_up();
  if (const std::uint32_t viewers = viewer_count(); viewers <= firm_before && viewers > limits_.firm) {
    placement_.limit_fell();
  }
  if (report.period) {
    from.period = *report.period;
    if (report.loop == 0) {
      end_period();
    }
  }
  for (const placement::released outcome : report.releases) {
    const auto done = std::move(from.releasing.front());
    from.releasing.pop_front();
    if (done) {
      done(outcome);
    }
  }
  for (const loop_report::arrival& each : report.arrivals) {
    placement_.displaced_arrived(each.session, each.from);
  }
  for (const session_id& each : report.passed_on) {
    placement_.passed_on(each);
  }
  for (const session_id& each : report.left) {
    placement_.leave(each);
  }
  for (const node_id each : report.sent_to) {
    placement_.hints().expect_one(each);
    outlook_.reset();
  }
  if (report.lost_place) {
    placement_.lost_place();
  }
  for (const loop_report::join& each : report.joins) {
    place_join(report.loop, each);
  }
  if (report.period || !report.sent_to.empty() ||
      2 * (parts_.clock.now_ms() - from.outlook_sent_ms) >= report_every_ms) {
    from.wants_outlook = true;
    send_soon();
  }
}

void machine_load::add_up() {
  total_ = loops_.front().load;
  for (const viewer_loop& each : std::span(loops_).subspan(1)) {
    const loop_load& its = each.load;
    total_.stock_share = ((total_.stock_share * total_.has.viewers) + (its.stock_share * its.has.viewers)) /
                         std::max(total_.has.viewers + its.has.viewers, 1U);
    total_.has += its.has;
    total_.link_room += its.link_room;
    total_.slowed_by = its.delay_ms > total_.delay_ms ? its.slowed_by : total_.slowed_by;
    total_.delay_ms = std::max(total_.delay_ms, its.delay_ms);
    total_.join_patience_ms = std::max(total_.join_patience_ms, its.join_patience_ms);
    total_.accepts_promptly = total_.accepts_promptly && its.accepts_promptly;
  }
  for (const viewer_loop& each : loops_) {
    total_.has.add_reservations(each.unreported_places.size());
  }
  work_out_limits();
}

void machine_load::work_out_limits() {
  terms_.given.link_mbit_s = total_.link_mbit_s;
  limits_ = limits_for(total_.has, terms_.given);
}

void machine_load::end_period() {
  placement::pressure& window = window_.emplace();
  for (const viewer_loop& each : loops_) {
    window.write_ms = std::max(window.write_ms, each.period.write_ms);
    window.late_ms = std::max(window.late_ms, each.period.late_ms);
  }
  if (parts_.renderer != nullptr) {
    const double composited_ms = parts_.renderer->busy_ms();
    const std::uint64_t objects = parts_.renderer->burst_objects_total();
    window.compose_ms = std::lround(composited_ms - std::exchange(composited_before_ms_, composited_ms));
    window.combinations = static_cast<std::uint32_t>(objects - std::exchange(objects_before_, objects));
  }
  // A newcomer adds a composite only if it brings a new combination, as that part of these viewers did.
  const double viewers = std::max(total_.has.timed, min_viewers_timed);
  terms_.given.compositing_ms =
      static_cast<double>(window.compose_ms) / viewers * std::min(window.combinations / viewers, 1.0);
  work_out_shares();
}

void machine_load::work_out_shares() {
  reserve_.update();
  terms_.given.share = reserve_.share(parts_.view.self(), total_.stock_share);
  terms_.given.link_share = terms_.given.share * reserve_.for_sizes(link_rates_);
  work_out_limits();
  outlook_.reset();
}

void machine_load::place_join(std::uint32_t loop, const loop_report::join& asked) {
  placement_.join_on(loop, asked.match, asked.choice,
                     [this, loop, id = asked.id](std::optional<placement::placed> place) {
                       const int retry_after_s = place ? 0 : placement_.retry_after_s();
                       loops_[loop].unsent.joins.push_back(
                           {id, std::move(place), placement_.refused_with_room(), retry_after_s});
                       send_soon();
                     });
}

std::uint32_t machine_load::viewer_count() const {
  std::uint32_t count = 0;
  for (const viewer_loop& each : loops_) {
    count += each.places.count();
  }
  return count;
}

std::map<site_id, std::uint32_t> machine_load::from_other_sites() const {
  std::map<site_id, std::uint32_t> counts;
  for (const viewer_loop& each : loops_) {
    for (const auto& [site, viewers] : each.places.by_nearest_site()) {
      counts[site] += viewers;
    }
  }
  counts.erase(parts_.view.own_site());
  return counts;
}

std::uint32_t machine_load::guests() const {
  const cluster::peer_health& health = parts_.health;
  std::uint32_t count = 0;
  for (const viewer_loop& each : loops_) {
    for (const auto& [id, viewers] : each.places.by_shard()) {
      const cluster::shard_entry* shard = placement::shard_of(parts_.view, {.shard = id});
      if (shard == nullptr || shard->home() == parts_.view.self()) {
        continue;
      }
      const auto heard_ms = health.last_keepalive_ms(shard->home());
      const bool silent =
          heard_ms && parts_.clock.running_ms() - *heard_ms > health.takeover_after_ms(shard->home());
      count += silent || !health.in_service(shard->home()) ? viewers : 0;
    }
  }
  return count;
}

std::uint32_t machine_load::limit_beside_guests() const {
  const auto freed = static_cast<std::uint32_t>(limits_.fitting * reserve_.freed());
  return std::min(limits_.fitting - freed + (total_.has.loses_overlays ? 0 : guests()), limits_.with_reserve);
}

placement::painter_state machine_load::painter() const {
  if (parts_.painter == nullptr || !parts_.painter->has_verdict()) {
    return placement::painter_state::untried;
  }
  return parts_.painter->fails_a_match() ? placement::painter_state::impaired
                                         : placement::painter_state::sound;
}

bool machine_load::joins_must_wait() const {
  return std::ranges::all_of(loops_, &viewer_loop::joins_must_wait);
}

std::optional<node_id> machine_load::owner_of(match_id match, combination choice) const {
  return parts_.renderer != nullptr ? parts_.renderer->owner_of(match, choice) : std::nullopt;
}

void machine_load::for_each_slot(const std::function<bool(const placement::viewer_slot&)>& visit) const {
  for (const viewer_loop& loop : loops_) {
    for (const place_roster::entry& each : loop.places.all()) {
      if (!each.place.moving && !visit(each.place.slot)) {
        return;
      }
    }
  }
}

/// A joiner stays on the loop that has its connection, unless that is well above the emptiest. A proxy's few
/// connections would otherwise fill a few loops.
std::uint64_t machine_load::draw_random(std::optional<std::uint32_t> loop) {
  const auto emptiest = std::ranges::min_element(loops_, {}, [](const viewer_loop& each) {
    return std::pair(each.joins_must_wait(), each.places.count());
  });
  const std::uint32_t fewest = emptiest->places.count();
  if (!loop || loops_[*loop].joins_must_wait() || loops_[*loop].places.count() > fewest + (fewest / 32) + 1) {
    loop = emptiest - loops_.begin();
  }
  session_id drawn{.random = util::random_u64()};
  while (loop_of(drawn, parts_.loops) != *loop) {
    drawn.random = util::random_u64();
  }
  return drawn.random;
}

void machine_load::reserve(const placement::viewer_slot& viewer, bool just_joined) {
  viewer_loop& owner = loops_[loop_of(viewer.session.session, parts_.loops)];
  owner.unsent.orders.push_back(
      {just_joined ? loop_orders::verb::reserve_for_join : loop_orders::verb::reserve, viewer});
  reported_place place{viewer};
  place.slot.since_ms = parts_.clock.now_ms();
  owner.places.put(place, ++owner.ordered);
  owner.unreported_places.push_back(owner.ordered);
  total_.has.add_reservations(1);
  work_out_limits();
  if (just_joined) {
    owner.unreported_joins.push_back(owner.ordered);
  }
  send_soon();
}

machine_load::viewer_loop* machine_load::holder_of(const session_id& session) {
  const std::uint32_t owner = loop_of(session, parts_.loops);
  for (std::uint32_t step = 0; step < parts_.loops; ++step) {
    if (viewer_loop& each = loops_[(owner + step) % parts_.loops]; each.places.find(session) != nullptr) {
      return &each;
    }
  }
  return nullptr;
}

reported_place* machine_load::order(loop_orders::verb what, const session_id& session, node_id to) {
  viewer_loop* holder = holder_of(session);
  if (holder == nullptr) {
    return nullptr;
  }
  holder->unsent.orders.push_back({what, {.session = {.session = session}}, to});
  send_soon();
  place_roster::entry& held = *holder->places.find(session);
  held.last_order = ++holder->ordered;
  return &held.place;
}

void machine_load::move(const session_id& session, node_id to) {
  if (reported_place* place = order(loop_orders::verb::move, session, to)) {
    place->moving = true;
  }
}

void machine_load::settle(const session_id& session) {
  if (reported_place* place = order(loop_orders::verb::settle, session)) {
    place->slot.displaced = false;
  }
}

void machine_load::review_avoidance(const session_id& session) {
  viewer_loop* holder = holder_of(session);
  if (holder == nullptr) {
    return;
  }
  // If the machine that it left had a fault, the viewer can go back once that has passed. If that machine was
  // well all along, the fault is between the two of them, and nobody else can see when it ends.
  const reported_place& place = holder->places.find(session)->place;
  const millis away_ms = parts_.clock.now_ms() - place.slot.since_ms;
  if (parts_.health.keepalives_unbroken_ms(place.came_from) < away_ms + segment_period_ms) {
    order(loop_orders::verb::stop_avoiding, session)->slot.avoids.reset();
  }
}

void machine_load::release(const session_id& session, std::function<void(placement::released)> done) {
  if (order(loop_orders::verb::release, session) != nullptr) {
    holder_of(session)->releasing.push_back(std::move(done));
  } else if (done) {
    done(placement::released::had_none);
  }
}

bool machine_load::vacate(const session_id& session) {
  bool had_one = false;
  while (order(loop_orders::verb::vacate, session) != nullptr) {
    holder_of(session)->places.erase(session);
    had_one = true;
  }
  return had_one;
}

void machine_load::send_soon() {
  if (!sender_.pending()) {
    sender_.once(0, [this] { send(); });
  }
}

void machine_load::send() {
  const std::uint32_t viewers = viewer_count();
  for (viewer_loop& each : loops_) {
    if (std::exchange(each.wants_outlook, false)) {
      each.unsent.outlook = outlook();
      each.outlook_sent_ms = parts_.clock.now_ms();
    }
    if (each.address && (each.unsent.outlook || !each.unsent.orders.empty() || !each.unsent.joins.empty())) {
      each.unsent.others_viewers = viewers - each.places.count();
      each.address->post(
          [orders = std::exchange(each.unsent, {})](loop_placement& loop) { loop.take_orders(orders); });
    }
  }
}

}  // namespace touchline::edge
