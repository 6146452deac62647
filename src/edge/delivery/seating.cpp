#include "edge/delivery/seating.h"

#include "edge/delivery/availability.h"
#include "edge/routes/join_handler.h"
#include "manifest/targets.h"
#include "model/tracks.h"

namespace touchline::edge {
namespace {

/// Viewers come and go between segments too.
constexpr millis review_after_ms = 100;

/// How many of something that takes `each_ms` fill a period. Any number, if that is not known.
double in_a_period(double each_ms) {
  return each_ms > 0 ? segment_period_ms / each_ms : std::numeric_limits<double>::infinity();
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
  if (match != nullptr && !key.boxes_only && !is_rewound(*match, key.sequence) &&
      sizes_.note(*match, key, bytes, edge_.clock.now_ms())) {
    review();
  }
}

double seating::bytes_for(const viewer_slot& viewer) const {
  const auto of = [&](const seat::stream& wanted) {
    return wanted.track ? sizes_.expected(viewer.place.session.match, *wanted.track, wanted.number) : 0;
  };
  return viewer.video_elsewhere ? 0 : of(viewer.seat.picture) + of(viewer.seat.sound);
}

void seating::review() {
  const double whole_link = in_a_period(load_.link_ms_per_byte());
  // The send window gives other answers half of it at most.
  const double link_bytes = whole_link - std::min(other_bytes_a_period_, whole_link / 2);
  const double loop_viewers = in_a_period(load_.loop_ms_per_viewer());
  const std::pair before(std::exchange(link_ends_at_, {}), std::exchange(loop_ends_at_, {}));
  const double viewers = edge_.viewers.count();
  unseated_.Set(0);
  link_has_slack_ = true;
  // Each has a picture, and may have sound.
  if (viewers > loop_viewers || 2 * sizes_.largest() * viewers > link_bytes) {
    seat_in_order(link_bytes, loop_viewers);
  }
  if (before != std::pair(link_ends_at_, loop_ends_at_)) {
    on_change_();
  }
}

void seating::seat_in_order(double link_bytes, double loop_viewers) {
  const millis now_ms = edge_.clock.now_ms();
  std::vector<std::pair<rank, double>> live;
  double bytes = 0;
  for (viewer_slot& each : edge_.viewers.slots()) {
    if (each.taken && each.seat.since_ms && !each.rewound &&
        (each.requests > 0 || each.visit.quiet_ms(now_ms) < 2 * each.period_ms)) {
      // It can arrive before this edge knows that its own is lost.
      if (const feed::match* match =
              each.place.displaced ? edge_.feed.find(each.place.session.match) : nullptr) {
        date(each, *match);
      }
      bytes += live.emplace_back(rank_of(each), bytes_for(each)).second;
    }
  }
  link_has_slack_ = bytes * segment_period_ms <= link_bytes * (segment_period_ms - on_time_ms);
  if (bytes <= link_bytes && static_cast<double>(live.size()) <= loop_viewers) {
    return;
  }
  std::ranges::sort(live);
  for (const auto& [viewer, its_bytes] : live) {
    link_bytes -= its_bytes;
    --loop_viewers;
    if (link_bytes < 0 && !link_ends_at_) {
      link_ends_at_ = viewer;
    }
    if (loop_viewers < 0 && !loop_ends_at_) {
      loop_ends_at_ = viewer;
    }
    unseated_.Increment(loop_ends_at_ || (link_ends_at_ && its_bytes > 0) ? 1 : 0);
  }
}

}  // namespace touchline::edge
