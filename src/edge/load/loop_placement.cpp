#include "edge/load/loop_placement.h"

#include "edge/load/machine_load.h"

namespace touchline::edge {
namespace {

reported_place to_reported_place(const viewer_slot& viewer) {
  const placement::viewer_slot& place = viewer.place;
  return {.slot = {.session = {place.session.session, place.session.match, place.session.nearest_site,
                               place.session.first_choice},
                   .choice = place.choice,
                   .since_ms = place.since_ms,
                   .displaced = place.displaced,
                   .movable = place.movable,
                   .avoids = place.avoids},
          .came_from = viewer.came_from,
          .moving = viewer.moving_to.has_value()};
}

}  // namespace

loop_placement::loop_placement(parts from, machine_load& control)
    : parts_(std::move(from)),
      self_(parts_.clock, parts_.inbox, *this),
      control_(control.introduce(parts_.loop, self_.address())),
      failover_(parts_.clock, parts_.health, parts_.view, *this) {
  adopt(control.outlook());
  parts_.viewers.on_change([this](const session_id& session) { to_report().changes.push_back({session}); });
  to_report();
  ticker_.every(report_every_ms, [this] { report(); });
  period_.every(segment_period_ms, [this] {
    const double total_ms = outlook_->composited_ms;
    to_report().period = parts_.load.end_period((total_ms - std::exchange(composited_before_ms_, total_ms)) *
                                                parts_.load.part());
  });
}

loop_report& loop_placement::to_report() {
  if (!reporter_.pending()) {
    reporter_.once(0, [this] { report(); });
  }
  return unsent_;
}

void loop_placement::report() {
  reporter_.stop();
  for (loop_report::change& each : unsent_.changes) {
    if (const viewer_slot* viewer = parts_.viewers.find(each.session)) {
      each.place = to_reported_place(*viewer);
    }
  }
  unsent_.loop = parts_.loop;
  unsent_.obeyed = obeyed_;
  unsent_.load = parts_.load.figures();
  control_.post(
      [report = std::exchange(unsent_, {})](machine_load& machine) { machine.take_report(report); });
}

void loop_placement::adopt(std::shared_ptr<const machine_outlook> outlook) {
  outlook_ = std::move(outlook);
  hints_ = outlook_->hints;
  parts_.load.set_terms(outlook_->terms);
}

void loop_placement::take_orders(const loop_orders& told) {
  others_viewers_ = told.others_viewers;
  parts_.load.set_others_viewers(others_viewers_);
  if (told.outlook) {
    adopt(told.outlook);
  }
  for (const loop_orders::order& each : told.orders) {
    obey(each);
    ++obeyed_;
    to_report().changes.push_back({each.viewer.session.session});
  }
  for (const loop_orders::join_answer& each : told.joins) {
    (each.place ? granted_ : refused_).push_back(each);
  }
  answer_soon();
}

void loop_placement::answer_first(std::deque<loop_orders::join_answer>& waiting) {
  answer_ = std::move(waiting.front());
  waiting.pop_front();
  joining_.extract(answer_.id).mapped()(answer_.place);
}

void loop_placement::answer_soon() {
  if ((granted_.empty() && refused_.empty()) || answerer_.pending()) {
    return;
  }
  answerer_.once(0, [this] {
    const millis until_ms = parts_.clock.now_ms() + (util::priority_arbiter::slice_us / 1000);
    while ((!granted_.empty() || !refused_.empty()) && parts_.clock.now_ms() < until_ms) {
      answer_first(granted_.empty() ? refused_ : granted_);
    }
    answer_soon();
  });
}

void loop_placement::obey(const loop_orders::order& order) {
  using enum loop_orders::verb;
  viewer_slot* viewer = parts_.viewers.find(order.viewer.session.session);
  if (order.what == reserve || order.what == reserve_for_join) {
    hold_place(order.viewer, order.what == reserve_for_join);
  } else if (order.what == release) {
    unsent_.releases.push_back(release_if_unused(viewer));
  } else if (viewer == nullptr) {
    return;
  } else if (order.what == move) {
    viewer->moving_to = order.to;
    if (viewer->place.displaced || judged_slow()) {  // or this machine would carry it through the next burst
      parts_.redirect_now(*viewer);
    }
  } else if (order.what == settle) {
    viewer->place.displaced = false;
  } else if (order.what == stop_avoiding) {
    viewer->place.avoids.reset();
  } else {
    parts_.viewers.release(*viewer);
  }
}

void loop_placement::hold_place(const placement::viewer_slot& viewer, bool just_joined) {
  viewer_slot* slot = parts_.viewers.find(viewer.session.session);
  if (slot == nullptr) {
    slot = &parts_.viewers.take(viewer.session, just_joined);
    if (const feed::match* match = parts_.feed.find(viewer.session.match)) {
      slot->follow(*match);
    }
    slot->place.choice = viewer.choice;
  }
  slot->moving_to.reset();
  slot->place.displaced = viewer.displaced;
  if (const cluster::shard_entry* shard = placement::shard_of(parts_.view, viewer.session.session)) {
    slot->came_from = shard->home();
  }
  slot->place.avoids = viewer.avoids;
  slot->place.since_ms = slot->heard_ms = parts_.clock.now_ms();
}

placement::released loop_placement::release_if_unused(viewer_slot* viewer) {
  if (viewer == nullptr) {
    return placement::released::had_none;
  }
  const millis now_ms = parts_.clock.now_ms();
  if (viewer->requests == 0 && (!viewer->connected || now_ms - viewer->heard_ms > viewer->period_ms)) {
    parts_.viewers.hand_over(*viewer);
    return placement::released::freed;
  }
  viewer->visit.note_other_place(now_ms);
  return placement::released::kept;
}

void loop_placement::join(match_id match, combination choice,
                          std::function<void(std::optional<placement::placed>)> done) {
  // Here too, since a crowd can leave spare time no turn. One who is not told when to come back does so at
  // once.
  while (!refused_.empty()) {
    answer_first(refused_);
  }
  joining_.emplace(++joins_, std::move(done));
  to_report().joins.push_back({joins_, match, choice});
}

std::vector<node_id> loop_placement::route(const session_claims& session, node_id machine) const {
  return placement::player_routes(parts_.view, session.session.shard, machine,
                                  placement::site_neighbours(parts_.view.map()))
      .of(session.session.random);
}

std::optional<node_id> loop_placement::redirect_unplaced(const session_claims& session,
                                                         placement::site_left left, bool redirected,
                                                         std::uint64_t resource) {
  // The loop's time is its own, and the files are the whole machine's.
  const std::uint32_t viewers = parts_.viewers.count();
  const bool overfull = !redirected && !outlook_->panicking &&
                        (judged_slow() || viewers >= parts_.load.limits().firm_with_slack ||
                         viewers + others_viewers_ >= placement::most_carried(no_limit, outlook_->capacity));
  const auto to = redirects_.for_unplaced(session.session, left, overfull, resource);
  if (!to) {
    to_report().arrivals.push_back({session.session, left.machine});
  }
  return to;
}

placement::load loop_placement::of_peer(node_id peer) const {
  const auto found = hints_.site_peers.find(peer);
  return found != hints_.site_peers.end() ? found->second : placement::load{};
}

void loop_placement::expect_one(node_id peer) {
  if (const site_id site = parts_.view.node(peer).site(); site == parts_.view.own_site()) {
    hints_.site_peers[peer].expect_one();
  } else if (of_site(site)) {
    hints_.sites[site]->expect_one();
  }
  to_report().sent_to.push_back(peer);
}

}  // namespace touchline::edge
