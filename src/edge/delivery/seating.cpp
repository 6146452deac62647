#include "edge/delivery/seating.h"

#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/availability.h"
#include "edge/load/backlog.h"
#include "edge/routes/join_handler.h"
#include "manifest/targets.h"
#include "model/tracks.h"

namespace touchline::edge {
namespace {

/// Viewers come and go between segments too.
constexpr millis review_after_ms = 100;

std::size_t recent_backlog(const feed::match& match, millis now_ms) {
  return backlog_of(match, now_ms - (2 * segment_period_ms));
}

}  // namespace

seating::seating(const edge_context& edge, const congestion::send_window& window, const load_controller& load,
                 std::function<void()> on_change)
    : edge_(edge),
      window_(window),
      load_(load),
      on_change_(std::move(on_change)),
      review_timer_(edge.clock),
      period_timer_(edge.clock) {
  period_timer_.every(segment_period_ms, [this] {
    const std::uint64_t total = window_.stats().bytes - window_.stats().segment_bytes;
    other_bytes_a_period_ = static_cast<double>(total - std::exchange(other_bytes_, total));
    sizes_.forget_before(edge_.clock.now_ms() - place_lifetime_ms);
    review();
  });
}

void seating::asked(viewer_slot& viewer, const feed::match& match, track_id track, segment_number number) {
  if (!viewer.seat.since_ms || viewer.place.displaced) {
    date(viewer, match);
  }
  const bool is_sound = model::is_separate_audio(match.newest_seal(), track);
  if (!is_sound) {
    edge_.viewers.set_rewound(viewer, is_rewound(match, number));
  }
  viewer.seat.of(is_sound).track = track;
  viewer.seat.of(is_sound).number = number;
  if (!review_timer_.pending()) {
    review_timer_.once(review_after_ms, [this] { review(); });
  }
}

void seating::date(viewer_slot& viewer, const feed::match& match) const {
  millis since_ms = viewer.seat.since_ms.value_or(viewer.place.since_ms);
  if (!match.seals.empty() && (!viewer.place.displaced || edge_.health.is_lost(viewer.came_from))) {
    const session_claims& session = viewer.place.session;
    const segment_number joined =
        std::min(std::max(session.joined, session.first_receipt + max_receipts_before_join), newest(match));
    const auto held = match.find(std::max(joined, match.seals.front()->sealed.number()));
    since_ms = std::min(since_ms, held->arrived_local_ms -
                                      ((held->sealed.number() - joined) * manifest::usual_segment_ms(match)));
  }
  viewer.seat.since_ms = since_ms;
}

void seating::ready(const render::source_key& key, std::size_t bytes) {
  const feed::match* match = edge_.feed.find(key.match);
  if (match == nullptr || key.boxes_only || is_rewound(*match, key.sequence)) {
    return;
  }
  const millis now_ms = edge_.clock.now_ms();
  if (sizes_.note(*match, key, bytes, now_ms) ||
      (edge_.cdn.working() && edge_.viewers.by_match().contains(key.match) &&
       recent_backlog(*match, now_ms) > backlog_)) {
    review();
  }
}

claim seating::claim_of(const viewer_slot& viewer) const {
  const bool may_go_to_cdn = viewer.can_use_cdn.value_or(false) && !viewer.cdn.failed && edge_.cdn.working();
  return {
      .rank = {viewer.moving_to && viewer.place.movable, viewer.seat.since_ms.value_or(viewer.place.since_ms),
               viewer.place.since_ms, static_cast<std::uint32_t>(viewer.lease)},
      .can_use_cdn = viewer.video_elsewhere || may_go_to_cdn,
      .movable = viewer.place.movable};
}

level seating::level_of(const viewer_slot& viewer) const {
  const bool all_fit = has_room_for_all() && !fit_.link_with_cdn.rank;
  const level its = all_fit ? level::own : fit_.level_of(claim_of(viewer));
  return its == level::own && viewer.video_elsewhere ? level::cdn : its;
}

double seating::bytes_for(const viewer_slot& viewer) const {
  const auto of = [&](const seat::stream& wanted) {
    return wanted.track ? sizes_.expected(viewer.place.session.match, *wanted.track, wanted.number) : 0;
  };
  return viewer.video_elsewhere ? 0 : of(viewer.seat.picture) + of(viewer.seat.sound);
}

void seating::review() {
  const double ms_per_byte = load_.link_ms_per_byte();
  const double whole_link = ms_per_byte > 0 ? segment_period_ms / ms_per_byte : unlimited;
  // The send window gives other answers half of it at most.
  const double link_bytes = whole_link - std::min(other_bytes_a_period_, whole_link / 2);
  backlog_ = 0;
  for (const auto& [id, viewers] : edge_.viewers.by_match()) {
    const feed::match* match = edge_.cdn.working() ? edge_.feed.find(id) : nullptr;
    backlog_ = std::max(backlog_, match != nullptr ? recent_backlog(*match, edge_.clock.now_ms()) : 0);
  }
  // Segments that come together are all due within the time that one has.
  const double bytes_before_cdn = link_bytes * tune::max_link_fill() / static_cast<double>(1 + backlog_);
  const fit before = std::exchange(fit_, {});
  const double viewers = edge_.viewers.count();
  unseated_.Set(0);
  link_has_slack_ = true;
  on_link_ = SIZE_MAX;
  // Each has a picture, and may have sound.
  if (viewers * load_.loop_ms_per_viewer() > segment_period_ms ||
      2 * sizes_.largest() * viewers > bytes_before_cdn) {
    seat_in_order(link_bytes, bytes_before_cdn);
  }
  if (before.link.rank != fit_.link.rank || before.loop.rank != fit_.loop.rank ||
      before.link_with_cdn.rank != fit_.link_with_cdn.rank) {
    on_change_();
  }
}

void seating::seat_in_order(double link_bytes, double bytes_before_cdn) {
  const millis now_ms = edge_.clock.now_ms();
  const double loop_ms = load_.loop_ms_per_viewer();
  std::vector<claim> live;
  double bytes = 0;
  for (viewer_slot& each : edge_.viewers.slots()) {
    if (each.taken && each.seat.since_ms && !each.rewound &&
        (each.requests > 0 || each.visit.quiet_ms(now_ms) < 2 * each.period_ms)) {
      // It can arrive before this edge knows that its own is lost.
      if (const feed::match* match =
              each.place.displaced ? edge_.feed.find(each.place.session.match) : nullptr) {
        date(each, *match);
      }
      live.emplace_back(claim_of(each)).each = {.link_bytes = bytes_for(each), .loop_ms = loop_ms};
      bytes += live.back().each.link_bytes;
    }
  }
  on_link_ = std::ranges::count_if(live, [](const claim& each) { return each.each.link_bytes > 0; });
  link_has_slack_ = bytes * segment_period_ms <= link_bytes * (segment_period_ms - on_time_ms);
  if (bytes <= (edge_.cdn.working() ? bytes_before_cdn : link_bytes) &&
      static_cast<double>(live.size()) * loop_ms <= segment_period_ms) {
    return;
  }
  std::ranges::sort(live, {}, &claim::rank);
  amounts budget = no_budget;
  budget.link_bytes = link_bytes;
  budget.loop_ms = segment_period_ms;
  fit_ = who_fits(live, budget, bytes_before_cdn);
  unseated_.Set(static_cast<double>(
      std::ranges::count_if(live, [this](const claim& each) { return fit_.level_of(each) >= level::move; })));
}

}  // namespace touchline::edge
