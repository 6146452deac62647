#include "edge/delivery/viewer_table.h"

#include "manifest/targets.h"
#include "model/session_text.h"
#include "util/assert.h"

namespace touchline::edge {
namespace {

constexpr millis slot_sweep_ms = 1000;

}  // namespace

void viewer_slot::follow(const feed::match& match) {
  period_ms = std::max(segment_period_ms, manifest::usual_segment_ms(match));
  // Opaque segments state no length. Of two gaps between them, the shorter is not a stall.
  if (const std::size_t count = match.seals.size(); count >= 3) {
    const auto gap_before = [&](std::size_t index) {
      return match.seals[index]->sealed.sealed_ms() - match.seals[index - 1]->sealed.sealed_ms();
    };
    period_ms = std::max<millis>(period_ms, std::min(gap_before(count - 1), gap_before(count - 2)));
  }
}

viewer_table::viewer_table(util::scheduler& clock, sessions::session_store& sessions)
    : clock_(clock),
      sessions_(sessions),
      sweep_(clock),
      viewers_(util::summed_gauge("touchline_viewers", "Viewers who hold a place on this machine.")) {
  sweep_.every(slot_sweep_ms, [this] { release_silent(); });
}

viewer_slot* viewer_table::find(const session_id& session) {
  const auto found = by_session_.find(session);
  return found == by_session_.end() ? nullptr : found->second;
}

viewer_slot& viewer_table::take(const session_claims& session, bool just_joined) {
  TOUCHLINE_ASSERT(clock_.runs_here());
  if (spare_.empty()) {
    spare_.push_back(&all_.emplace_back());
  }
  viewer_slot& taken = *spare_.back();
  spare_.pop_back();
  const millis now_ms = clock_.now_ms();
  taken = {.place = {.session = session, .choice = session.first_choice, .since_ms = now_ms},
           .lease = sessions_.attach(session, just_joined),
           .taken = true,
           .arriving = just_joined,
           .heard_ms = now_ms,
           .visit = {now_ms, just_joined}};
  session_text(session.session).copy(taken.session_text.data(), taken.session_text.size());
  by_session_.emplace(session.session, &taken);
  by_lease_.resize(std::max<std::size_t>(by_lease_.size(), taken.lease + 1));
  by_lease_[taken.lease] = &taken;
  arriving_ += just_joined ? 1 : 0;
  joins_ += just_joined ? 1 : 0;
  ++by_match_[session.match];
  tally(taken, 1);
  viewers_.Set(count());
  changed(taken);
  return taken;
}

void viewer_table::tally(const viewer_slot& held, int sign) {
  if (held.can_use_cdn) {
    (*held.can_use_cdn ? with_cdn_ : without_cdn_) += sign;
  }
  if (held.video_elsewhere) {
    video_elsewhere_ += sign;
    return;
  }
  const auto entry = demand_.try_emplace({held.place.session.match, held.rendition}).first;
  entry->second += sign;
  if (entry->second == 0) {
    demand_.erase(entry);
  }
  ++demand_version_;
}

template <class Field>
void viewer_table::set_tallied(viewer_slot& held, Field& field, Field value) {
  if (held.taken && field != value) {
    tally(held, -1);
    field = value;
    tally(held, 1);
  }
}

void viewer_table::set_video_elsewhere(viewer_slot& held, bool elsewhere) {
  set_tallied(held, held.video_elsewhere, elsewhere);
}

void viewer_table::set_rendition(viewer_slot& held, track_id wanted) {
  set_tallied(held, held.rendition, {wanted});
}

void viewer_table::set_can_use_cdn(viewer_slot& held, bool can) {
  set_tallied(held, held.can_use_cdn, {can});
}

std::optional<double> viewer_table::share_without_cdn() const {
  const double known = with_cdn_ + without_cdn_;
  return known > 0 ? std::optional(without_cdn_ / known) : std::nullopt;
}

void viewer_table::release(viewer_slot& held) {
  TOUCHLINE_ASSERT(clock_.runs_here());
  if (!std::exchange(held.taken, false)) {
    return;
  }
  tally(held, -1);
  stop_expecting(held);
  by_session_.erase(held.place.session.session);
  if (const match_id match = held.place.session.match; --by_match_[match] == 0) {
    by_match_.erase(match);
  }
  set_rewound(held, false);
  viewers_.Set(count());
  changed(held);
  recycle_if_done(held);
}

void viewer_table::hand_over(viewer_slot& held) {
  if (const millis now_ms = clock_.now_ms(); held.visit.counts(now_ms)) {
    handovers_.push_back({held.place.session.session, now_ms});
  }
  release(held);
}

void viewer_table::request_ended(viewer_slot& held) {
  --held.requests;
  recycle_if_done(held);
}

void viewer_table::set_rewound(viewer_slot& held, bool rewound) {
  if (std::exchange(held.rewound, rewound) != rewound) {
    rewound_ = rewound ? rewound_ + 1 : rewound_ - 1;
  }
}

void viewer_table::recycle_if_done(viewer_slot& held) {
  if (!held.taken && held.requests == 0) {
    by_lease_[held.lease] = nullptr;
    sessions_.detach(held.lease);
    spare_.push_back(&held);
  }
}

void viewer_table::for_each(const std::function<bool(const placement::viewer_slot&)>& visit) const {
  for (const viewer_slot& each : all_) {
    if (each.taken && !each.moving_to && !visit(each.place)) {
      return;
    }
  }
}

void viewer_table::release_silent() {
  const millis now_ms = clock_.now_ms();
  while (!handovers_.empty() && now_ms - handovers_.front().at_ms >= viewer_visit::handover_ms) {
    handovers_.pop_front();
  }
  quiet_ = quiet_here_ = 0;
  for (viewer_slot& each : all_) {
    const millis quiet_ms = 2 * each.period_ms;
    if (each.taken && each.heard_ms <= now_ms - std::max(place_lifetime_ms, quiet_ms)) {
      release(each);
    }
    if (each.heard_ms <= now_ms - slot_sweep_ms) {
      stop_expecting(each);
    }
    if (each.taken && each.requests == 0 && each.heard_ms <= now_ms - quiet_ms) {
      ++quiet_;
      set_rewound(each, false);
      quiet_here_ += each.video_elsewhere ? 0 : 1;
    }
  }
}

}  // namespace touchline::edge
