#include "edge/delivery/segment_sender.h"

#include "ads/pod.h"
#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/availability.h"
#include "edge/delivery/last_part.h"
#include "edge/delivery/request_pause.h"
#include "edge/delivery/response_expiry.h"
#include "edge/load/backlog.h"
#include "edge/served_gap.h"
#include "manifest/segment_list.h"
#include "overlay/input/catalogue.h"
#include "packages/rotation.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_held_refusals = 20'000;

/// A playlist may have hinted at this part, and a stock player goes on asking for it until another withdraws
/// the hint. Media3 stops at the fourth refusal. So the refusal waits for as long as that playlist does.
void refuse_absent_part(const edge_context& edge, const segment_request& request, const model::seal& sealed) {
  if (request.part == 1) {
    request.reply.problem(404, "The segment was published whole. Ask for it without 'part'.");
    return;
  }
  const bool held = !request.has_wait && request.part == sealed.parts_size() + 1 &&
                    request.part <= sealed.planned_parts() && edge.feed_waiters.size() < max_held_refusals;
  edge.feed_waiters.wait(
      [&edge, &match = *request.match, held, reply = request.reply, number = request.number,
       index = request.part - 1] {
        return !held || manifest::lists_part(match, number, index) || match.info.ended_ms() != 0 ||
               edge.outage.cut_off() || !reply.open();
      },
      default_hold_ms(*request.match),
      [reply = request.reply] {
        reply.problem(404, "The segment has closed without that part. Go on to the next segment.");
      });
}

/// True if it answered with an error, or will, since there is no such video to send.
bool refuse_missing(const edge_context& edge, const segment_request& request, const render::delivery& ready,
                    const feed::held_seal* seal) {
  if (seal != nullptr && request.match->lacks_part(request.number, request.part)) {
    refuse_absent_part(edge, request, seal->sealed);
  } else if (seal != nullptr && model::is_gap(seal->sealed, request.track, request.part)) {
    answer_gap(edge, *request.match, request.seal(), {.track = request.track, .part = request.part},
               request.reply);
  } else if (!request.reply.open() || ready.body.empty() || seal == nullptr) {
    request.reply.problem(503, "This machine could not get that segment's video. Ask the next URL.");
  } else {
    return false;
  }
  return true;
}

std::uint64_t version_in_receipt(const edge_context& edge, const segment_request& request,
                                 const model::seal& sealed, const sessions::preferences& chosen) {
  if (!packages::goes_by_country(sealed, chosen.choice.sponsor)) {
    return chosen.version;
  }
  const millis segment_ms = std::max<millis>(request.match->newest_seal().duration_ms(), segment_period_ms);
  return dated_version::of(chosen.version, request.viewer->stay.began_s(
                                               request.country, edge.time.now_ms().value_or(0), segment_ms));
}

shown_part part_in(const segment_request& request, const render::delivery& ready) {
  return {request.number, request.part, ready.variant, ready.ads, request.shows.clean};
}

/// Notes that the response is being sent. Of a segment in parts only the last has the receipt, or else the
/// start of the next segment, if the last went before it was known to be that.
receipts_due settle_receipts(const segment_request& request, const render::delivery& ready,
                             std::optional<impression> shown, bool last) {
  parts_sent* parts = request.viewer->parts.get();
  receipts_due due{.own = shown};
  if (parts != nullptr && request.part <= 1) {
    due.previous = parts->owed_before(*request.match, request.number);
  }
  if (parts != nullptr && request.part != 0) {
    const shown_part sent = part_in(request, ready);
    const std::optional<impression> owed = parts->owed_at_end(*request.match, sent);
    parts->add(*request.match, sent);
    if (owed) {  // for what was watched, whatever the viewer has chosen since
      parts->owe(sent, *owed);
      due.own = owed;
    } else if (request.has_bands() && !ready.ads && !parts->had_sponsor_throughout(sent)) {
      due.own.reset();
    } else if (shown && !last) {
      parts->owe(sent, *shown);
      due.own.reset();
    }
  }
  return due;
}

}  // namespace

bool needs_redrawing(const segment_request& request, const render::delivery& ready) {
  const bool builds_on_earlier =
      request.may_repeat_bands() || (ready.ads && request.part > 1 && !request.is_audio());
  return builds_on_earlier && !ready.redraws &&
         !request.earlier_parts().has_bands_of(part_in(request, ready));
}

segment_sender::segment_sender(const edge_context& edge, load_controller& load, delivery_stats& stats,
                               delivery_counter::listener on_delivery)
    : edge_(edge),
      load_(load),
      stats_(stats),
      responses_(edge),
      deliveries_(edge.clock, edge.sessions, std::move(on_delivery)) {}

bool segment_sender::send(const segment_request& request, const render::delivery& ready, const content& due,
                          bool may_earn) {
  const viewer_slot& viewer = *request.viewer;
  const auto seal = request.seal();
  if (refuse_missing(edge_, request, ready, seal.get())) {
    return true;
  }
  const millis now_ms = edge_.clock.now_ms();
  const auto chosen = edge_.sessions.leased(viewer.lease, now_ms);
  // In every track, only a lease says that the session has not ended.
  if (!chosen && (!viewer.quorum_lost || edge_.sessions.ended(viewer.lease))) {
    return false;
  }
  if (request.is_audio() && request.is_mid_stream()) {
    continue_stream(request, *seal, {.chain = ready.body}, now_ms);
    return true;
  }
  if (request.is_audio()) {
    http::response response = responses_.audio(viewer);
    response.chain = ready.body;
    response.traffic = http::traffic_class::sound;
    response.viewer = viewer.lease + 1;  // 0 is nobody in particular
    response.read_next_promptly = response.read_next_promptly || !request.has_wait;
    load_.sound_sent();
    point_to_cdn(response, request, ready, seal->sealed);
    respond(request, *seal, response, now_ms);
    return true;
  }
  const bool plain = !ready.variant;
  if (chosen && !overlay::in_catalogue(request.match->info.choices(), chosen->choice)) {
    refuse_not_current(request.reply);
    return true;
  }
  if ((!plain && (!chosen || due.variant != ready.variant)) || needs_redrawing(request, ready) ||
      (ready.boxes_only && !request.by_cdn)) {
    return false;
  }
  if (!admit_draw(edge_, *request.viewer, seal->sealed, request.track, request.part, request.reply)) {
    return true;
  }
  if (request.only_points() && !ready.slate && !ready.ads) {
    const auto variant =
        chosen ? affordable_variant(request, due, seal->sealed, http::size_of(ready.body)) : std::nullopt;
    send_video(request, {.variant = variant}, *seal, chosen, may_earn, now_ms);
  } else {
    send_video(request, ready, *seal, chosen, may_earn, now_ms);
  }
  return true;
}

void segment_sender::send_video(const segment_request& request, const render::delivery& ready,
                                const feed::held_seal& seal,
                                const std::optional<sessions::preferences>& chosen, bool may_earn,
                                millis now_ms) {
  viewer_slot& viewer = *request.viewer;
  viewer.quorum_lost = !chosen;
  viewer.in_ads = static_cast<bool>(ready.ads);
  viewer.lease_wanted_ms = 0;
  std::optional<impression> shown;
  if (chosen && ready.variant && ready.variant->sponsor != no_sponsor) {
    shown = {request.number, ready.variant->sponsor,
             version_in_receipt(edge_, request, seal.sealed, *chosen)};
  }
  if (ready.ads) {
    shown = ads::play_of(request.match->info.choices().advertising(), ready.ads, request.number)
                .receipt_for(request.number);
  }
  if (!may_earn || !viewer.earns(request.number)) {
    shown.reset();
  }
  if (ready.slate) {
    viewer.last_slate = request.number;
  }
  if (request.stream) {
    stream_video(request, ready, seal, chosen, shown, now_ms);
    return;
  }
  const bool completes = request.completes(seal);
  const receipts_due receipts = settle_receipts(
      request, ready, shown, completes || reaches_usual_length(*request.match, seal.sealed, request.part));
  http::response response =
      responses_.segment(viewer, *request.match, seal,
                         {.chosen = chosen, .receipts = receipts, .part = request.part, .ads = ready.ads});
  describe_video(response, request, ready, seal, chosen, now_ms);
  if (shown) {
    response.on_delivered = deliveries_.callback_for(request, *shown);
  }
  const millis wait_ms = std::max<millis>(now_ms - seal.arrived_local_ms, 0);
  if (!request.early) {  // it shows when the next is due
    responses_.add_header(response, "Touchline-Age", wait_ms);
  }
  if (const millis pause_ms =
          request_pause_ms(steady_period_ms(*request.match, request.number), wait_ms, viewer.lease);
      request.has_wait && pause_ms > 0) {
    responses_.add_header(response, "Touchline-Pause", pause_ms);
  }
  // In a backlog everyone is behind, and the first to be answered must not take all of it before the rest.
  if (response.read_next_promptly && viewer.place.movable &&
      backlog_of(*request.match, now_ms - (2 * segment_period_ms)) > 0) {
    response.read_next_promptly = false;
  }
  const bool pointed = point_to_cdn(response, request, ready, seal.sealed);
  respond(request, seal, response, now_ms);
  if (pointed) {
    pointed_.Increment();
    viewer.cdn.uncounted = request.head_only ? std::nullopt : shown;
    stats_.sent(request, !ready.variant && !ready.ads, request.early ? std::optional(wait_ms) : std::nullopt);
  } else if (completes) {
    count_segment(request, seal, !ready.variant && !ready.ads, now_ms);
  } else {
    count_parts(request, 1);
  }
  viewer.told_to_retry = false;
}

void segment_sender::describe_video(http::response& response, const segment_request& request,
                                    const render::delivery& ready, const feed::held_seal& seal,
                                    const std::optional<sessions::preferences>& chosen, millis now_ms) {
  response.chain = ready.body;
  response.traffic = http::traffic_class::video;
  response.viewer = request.viewer->lease + 1;
  response.finish_once_begun = request.survives_reset == reset_tolerance::before_first_byte;
  response.expires_ms = expiry_of(request, seal, chosen, now_ms);
  if (ready.slate && is_blacked_out(*request.match, request.country)) {
    responses_.add_header(response, "Touchline-Blackout", request.number);
  }
  add_load(response, *request.match, request.number + (request.completes(seal) ? 1 : 0));
  if (!request.match->newest_seal().tracks().empty()) {
    responses_.add_header(response, "Touchline-Track", request.track);
  }
}

std::function<millis()> segment_sender::expiry_of(const segment_request& request, const feed::held_seal& seal,
                                                  const std::optional<sessions::preferences>& chosen,
                                                  millis now_ms) const {
  if (!chosen || request.survives_reset == reset_tolerance::never) {
    return nullptr;
  }
  return response_expiry(edge_, *request.viewer, chosen->version, now_ms, seal.sealed.duration_ms());
}

void segment_sender::respond(const segment_request& request, const feed::held_seal& seal,
                             http::response& response, millis now_ms) {
  // Sessions that fetch old segments in a loop would otherwise keep the loop from writing to anyone else.
  session_quota& fetches = request.viewer->fetches;
  if (fetches.exceeded(now_ms)) {
    response.read_next_promptly = false;
  } else {
    const millis parts = request.part == 0 || request.stream
                             ? 1
                             : std::max<millis>({seal.sealed.planned_parts(), seal.sealed.parts_size(), 1});
    fetches.charge(now_ms, request.stream ? segment_period_ms : seal.sealed.duration_ms(),
                   request.is_audio() ? 2 * parts : parts);
  }
  // A player that is sent to a failing CDN gets nothing there, and asks again.
  if (!request.is_audio() && (!request.by_cdn || edge_.cdn.working())) {
    edge_.screens.count(*request.viewer, request.number, request.track, request.part, response);
  }
  if (request.stream) {
    begin_stream(request, response);
  }
  request.reply.respond(response);
}

void segment_sender::count_parts(const segment_request& request, int parts) {
  if (const model::seal& newest = request.match->newest_seal(); newest.planned_parts() > 0) {
    load_.sent_ahead(static_cast<double>(parts) / newest.planned_parts(), newest.duration_ms());
  }
}

void segment_sender::count_segment(const segment_request& request, const feed::held_seal& seal, bool plain,
                                   millis now_ms) {
  const millis wait_ms = std::max<millis>(now_ms - seal.arrived_local_ms, 0);
  const bool live = request.early || request.viewer->told_to_retry ||
                    (request.left_behind && now_ms - request.arrived_ms > on_time_ms);
  if (request.part > 1) {
    count_parts(request, 1 - request.part);
  }
  load_.segment_sent(seal.sealed.duration_ms(),
                     live && !request.rewound ? std::optional(wait_ms) : std::nullopt, plain);
  slates_.Increment(request.shows.slate ? 1 : 0);
  stats_.sent(request, plain && !request.shows.slate, request.early ? std::optional(wait_ms) : std::nullopt);
}

void segment_sender::send_nothing_yet(const http::response_handle& reply, const viewer_slot& viewer,
                                      const feed::match& match, segment_number wanted) {
  http::response response = responses_.nothing_yet(viewer);
  add_load(response, match, wanted);
  reply.respond(response);
}

void segment_sender::add_load(http::response& response, const feed::match& match, segment_number wanted) {
  const millis delay_ms = load_.delay_ms(match);
  if (delay_ms <= on_time_ms || match.seals.empty()) {
    return;
  }
  const auto held = match.find(wanted);
  const millis base_ms = held ? held->arrived_local_ms
                              : match.seals.back()->arrived_local_ms + match.newest_seal().duration_ms();
  responses_.add_header(response, "Touchline-Load", name_of(std::max(load_.state(), load_state::slow)));
  responses_.add_header(response, "Touchline-Wait", load_.patience_ms(base_ms, delay_ms));
}

}  // namespace touchline::edge
