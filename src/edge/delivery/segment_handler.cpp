#include "edge/delivery/segment_handler.h"

#include <absl/strings/str_split.h>

#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/availability.h"
#include "edge/routes/join_handler.h"

namespace touchline::edge {
namespace {

constexpr millis waiting_sweep_ms = 1000;

}  // namespace

segment_handler::segment_handler(const edge_context& edge, const render::front_context& rendering,
                                 viewer_link& link, load_controller& load, delivery_stats& stats)
    : edge_(edge),
      load_(load),
      playback_(stats.playback()),
      seats_(edge_, link.window(), load, [this] { queue_.reconsider(); }),
      admission_(edge, load, seats_),
      held_(edge.clock, [this](id which) { on_deadline(which); }),
      draining_(edge.clock, [this](id which) { check_reader(which); }),
      cache_(rendering, *this),
      sender_(edge, load, stats, std::bind_front(&ad_decisions::on_storing, &decisions_)),
      queue_(edge.clock, link, load, *this),
      spare_(edge.clock, link.window()),
      started_ms_(edge.clock.now_ms()),
      waiting_sweep_(edge.clock) {
  waiting_sweep_.every(waiting_sweep_ms, [this] { note_waiting_viewers(); });
  edge_.sessions.on_change([this](sessions::lease_id lease) { on_session_changed(lease); });
  edge_.sessions.ask_if_hung_up([this](sessions::lease_id lease) {
    const viewer_slot* viewer = edge_.viewers.find_by_lease(lease);
    const segment_request* newest = viewer != nullptr ? held_.find(viewer->newest_request) : nullptr;
    return newest != nullptr && newest->viewer == viewer && newest->reply.client_gone();
  });
}

void segment_handler::get(const session_request& request, std::uint64_t number) {
  const auto query = read_segment_query(request);
  if (query && is_available(request, number)) {
    admit(request, static_cast<segment_number>(number), *query);
  }
}

bool segment_handler::is_available(const session_request& request, std::uint64_t number) {
  availability state = availability_of(request.match, number, edge_.feed.current());
  if (state == availability::unknown && !edge_.outage.cut_off() &&
      availability_of(request.match, number, true) == availability::coming) {
    state = availability::coming;  // no site has the feed, so the viewer may as well wait here
  }
  if (state == availability::present || state == availability::coming) {
    return true;
  }
  acknowledge(request, edge_.viewers.find(request.session.session));
  refuse(request.reply, state, request.match);
  return false;
}

void segment_handler::admit(const session_request& request, segment_number number, segment_query query) {
  const viewer_slot* known = edge_.viewers.find(request.session.session);
  if (known == nullptr &&
      admission_.hold_hedge(request, [this, number](const session_request& again) { get(again, number); })) {
    return;
  }
  query.cdn = cdn_use_of(request, number, query, known);
  viewer_slot* viewer = admission_.admit(request, number, query);
  if (viewer == nullptr) {
    return;
  }
  acknowledge(request, viewer);
  note_unclaimed(*viewer, request.match);
  decisions_.note(request, *viewer, number);
  const bool sound = model::is_separate_audio(request.match.newest_seal(), request.track);
  if (!sound) {
    playback_.requested(request, *viewer);
    sender_.count_pointed(*viewer, request.match, number);
  }
  query.cdn = edge_.cdn.pointers().pass_over_failed(request.session.session, viewer->cdn, query.cdn,
                                                    {number, request.track}, sound);
  query.by_cdn = edge_.cdn.carries(*viewer, query.cdn, request.match, {number, request.track});
  query.stream = query.stream && !query.by_cdn && comes_in_parts(request.match, number);
  query.part = query.stream ? 1 : query.part;
  if (query.wait_ms == 0 && !request.match.has_come(number, query.part)) {
    sender_.send_nothing_yet(request.reply, *viewer, request.match, number);
  } else if (viewer->requests >= max_requests_a_session) {
    request.reply.problem(429, "This session has 32 requests waiting. Ask for one segment at a time.",
                          "Retry-After: 1\r\n");
  } else {
    hold(request, *viewer, number, query);
  }
}

cdn_use segment_handler::cdn_use_of(const session_request& request, std::uint64_t number,
                                    const segment_query& query, const viewer_slot* viewer) const {
  if ((viewer != nullptr && viewer->parts) || query.part != 0) {
    return cdn_use::cannot;
  }
  const cdn_use use = edge_.cdn.use_by(edge_, request);
  // Few share an old segment, so a cache would fetch it for each, and relieve a full link of nothing.
  const bool would_miss = is_rewound(request.match, number) && !edge_.cdn.prefers_cdn(use, request.match);
  return would_miss || (use == cdn_use::by_url && query.hops >= max_hops) ? cdn_use::cannot : use;
}

void segment_handler::acknowledge(const session_request& request, const viewer_slot* viewer) {
  const auto receipts = request.http.parameter("ack");
  if (!receipts || viewer == nullptr) {
    return;
  }
  for (const absl::string_view receipt : absl::StrSplit(*receipts, absl::MaxSplits(',', max_receipts))) {
    if (const auto seen =
            edge_.signer.read_receipt(request.session.session, {receipt.data(), receipt.size()})) {
      edge_.sessions.acknowledge(viewer->lease, *seen);
    }
  }
}

void segment_handler::hold(const session_request& request, viewer_slot& viewer, segment_number number,
                           const segment_query& query) {
  const millis now_ms = edge_.clock.now_ms();
  // The viewer's clock has been running since it sent the request, not since this machine read it.
  const millis arrived_ms = request.reply.open() ? request.reply.arrived_ms() : now_ms;
  viewer.visit.note_request(arrived_ms);
  seats_.asked(viewer, request.match, request.track, number);
  segment_stream::owner& as_owner = *this;
  segment_request held{
      {.reply = request.reply,
       .viewer = &viewer,
       .match = &request.match,
       .query = std::string(request.http.query),
       .arrived_ms = arrived_ms,
       .wait_ends_ms = arrived_ms + query.wait_ms,
       .number = number,
       .track = request.track,
       .part = query.part,
       .has_wait = query.has_wait,
       // One that asks with `wait` follows the failover rules.
       .survives_reset = query.has_wait ? reset_tolerance::always : quirks_of(request.http).survives_reset,
       .decrypts_every_slice =
           request.match.info.choices().has_protection() && quirks_of(request.http).decrypts_every_slice,
       .rewound = is_rewound(request.match, number),
       .hops = query.hops,
       .head_only = request.http.head_only,
       .country = request.country,
       .cdn = query.cdn,
       .stream = query.stream
                     ? std::make_shared<segment_stream>(edge_.clock, as_owner, arrived_ms + query.wait_ms)
                     : nullptr}};
  held.by_cdn = query.by_cdn;
  if (std::exchange(viewer.redirect_due, false) && !edge_.sessions.leased(viewer.lease, now_ms) &&
      try_other_replica(held, without_lease_)) {
    return;
  }
  if (is_too_soon_for_ads(held) && try_other_replica(held, without_ads_)) {
    return;
  }
  if (query.part == 0 && !held.segment_exists()) {  // the next part may be only milliseconds away
    request.reply.hold_as_long_poll();
  }
  if (query.part != 0 && !query.stream && !viewer.parts) {
    viewer.parts = std::make_unique<parts_sent>();
  }
  park(std::move(held));
}

void segment_handler::park(segment_request request) {
  request.early = !request.segment_exists();
  if (request.early) {
    early_.add({request.match->info.id(), request.number, request.part});
  }
  viewer_slot& viewer = *request.viewer;
  ++viewer.requests;
  request.beside_burst = !request.early && (request.rewound || request.by_cdn || request.is_audio());
  beside_burst_ += request.beside_burst ? 1 : 0;
  const millis wait_ends_ms = request.wait_ends_ms;
  viewer.newest_request = held_.park(std::move(request), wait_ends_ms);
  advance(viewer.newest_request);
}

void segment_handler::advance(id which) {
  segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  if (request.part > 1 && !request.is_audio() &&
      lifted_rules_.barred(request.match->info.id(), request.number, request.country, edge_.clock.now_ms()) &&
      !request.earlier_parts().has_sent(request.number, request.part - 1)) {
    request.viewer->last_slate = request.number;
  }
  request.shows = content_for(request);
  if (edge_.sessions.ended(viewer.lease)) {
    refuse_ended(request.reply);
    edge_.viewers.release(viewer);
    finish(which);
  } else if (request.segment_exists() && !is_known(request)) {
    await_lease(which);
  } else {
    await_object(which);
  }
}

void segment_handler::await_lease(id which) {
  segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  if (goes_without_lease(viewer)) {
    viewer.quorum_lost = true;
    if (request.is_audio()) {
      await_object(which);
    } else {
      request.now = step::await_object;
      cache_.get_plain(request.key(), which);
    }
    return;
  }
  // Requests with short waits each end before the timeout does, so the slot remembers when the first began.
  if (viewer.lease_wanted_ms == 0) {
    viewer.lease_wanted_ms = edge_.clock.now_ms();
  }
  request.now = step::await_lease;
  held_.set_deadline(which, edge_.clock.now_ms());
  ask_for_lease(which);
}

void segment_handler::ask_for_lease(id which) {
  const segment_request& request = *held_.find(which);
  const auto go_on = [this, which] {
    const segment_request* still = held_.find(which);
    if (still != nullptr && still->now == step::await_lease && lease_settled(*still)) {
      still->viewer->lease_wanted_ms = 0;
      held_.set_deadline(which, still->wait_ends_ms);
      advance(which);
    }
  };
  ask_for_ads(request, go_on);
  edge_.sessions.refresh(request.viewer->lease, [go_on](bool /*renewed*/) { go_on(); });
}

bool segment_handler::is_known(const segment_request& request) const {
  return edge_.sessions.leased(request.viewer->lease, edge_.clock.now_ms()) && !awaits_ads(request);
}

bool segment_handler::goes_without_lease(const viewer_slot& viewer) const {
  return (viewer.quorum_lost || edge_.sessions.preferences_lost(viewer.lease)) && !edge_.outage.cut_off();
}

bool segment_handler::lease_settled(const segment_request& request) const {
  const viewer_slot& viewer = *request.viewer;
  return is_known(request) || edge_.sessions.ended(viewer.lease) || goes_without_lease(viewer);
}

void segment_handler::await_object(id which) {
  segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  content& shows = request.shows;
  request.now = step::await_object;
  // Plain would save nothing in a part that only repeats its bands, and would cost the segment its receipt.
  const bool wants_plain =
      shows.slate || shows.ads ||
      (load_.plain_only() && !request.is_audio() && !request.repeats_bands_of(shows.variant));
  if (wants_plain) {
    shows.variant.reset();
  }
  if (wants_plain || request.only_points() || (!shows.variant && request.segment_exists())) {
    cache_.get_plain(request.key(), which);
    return;
  }
  const millis now_ms = edge_.clock.now_ms();
  const bool over_quota = viewer.quota.exceeded(now_ms);
  if (cache_.get(request.key(), which, over_quota, request.arrived_ms) && !over_quota &&
      !request.is_audio() && !request.redraws) {
    const millis parts = request.part == 0 ? 1 : std::max(request.match->newest_seal().planned_parts(), 1U);
    viewer.quota.charge(now_ms, request.match->newest_seal().duration_ms(), parts);
  }
}

void segment_handler::refuse_cut_off(id which) {
  cut_off_.Increment();
  refuse_not_current(held_.find(which)->reply);
  finish(which);
}

void segment_handler::finish(id which) {
  segment_request request = held_.release(which);
  beside_burst_ -= request.beside_burst ? 1 : 0;
  if (request.early) {
    early_.remove({request.match->info.id(), request.number, request.part});
  }
  if (request.stream && request.stream->under_way()) {
    await_reader(std::move(request));
  } else {
    edge_.viewers.request_ended(*request.viewer);
  }
}

}  // namespace touchline::edge
