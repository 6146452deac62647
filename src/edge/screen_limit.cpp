#include "edge/screen_limit.h"

#include <cmath>

#include "manifest/targets.h"
#include "media/parts.h"
#include "model/session_text.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

/// Beyond a segment, in which a session that draws nothing may have no rounds. Two more may be lost.
constexpr millis hold_ms = 5000;
/// A little over one, so that the last player of a crowd can get back to the live edge.
constexpr double screens_allowed = 1.1;
/// For all the segments that the ration lets begin at once.
constexpr int max_parts_paid_for = 4 * static_cast<int>(media::max_parts);

}  // namespace

screen_limit::screen_limit(util::scheduler& clock, sessions::session_store& sessions, viewer_table& viewers,
                           const feed::follower& feed)
    : clock_(clock), sessions_(sessions), viewers_(viewers), feed_(feed), sweep_(clock) {
  sessions_.on_sharing([this](sessions::lease_id lease, sessions::sharing news) {
    if (const viewer_slot* viewer = viewers_.find_by_lease(lease)) {
      on_sharing(viewer->place.session, news);
    }
  });
}

bool screen_limit::is_copy(viewer_slot& viewer, segment_number number, track_id track, int part) {
  // Later parts are of no use without the first.
  return part <= 1 &&
         !viewer.draws.is_refetch(number, track, sessions_.last_known(viewer.lease).version, clock_.now_ms());
}

void screen_limit::count(viewer_slot& viewer, segment_number number, track_id track, int part,
                         http::response& copy) {
  if (!is_copy(viewer, number, track, part)) {
    return;
  }
  const session_id& session = viewer.place.session.session;
  if (suspects_.empty() || !suspects_.contains(session)) {
    sessions_.note_draw(viewer.lease, number, 1);
    return;
  }
  if (const auto held = held_.find(session); held != held_.end()) {
    held->second.sent = number;
    if (std::exchange(held->second.retried, {}) == number) {
      sessions_.note_draw(viewer.lease, number, 0);
      return;
    }
  }
  copy.on_delivered = [this, session, number, also = std::move(copy.on_delivered)] {
    if (const auto found = suspects_.find(session); found != suspects_.end()) {
      found->second.arrived.push_back(number);
      report_arrivals(session, found->second);
    }
    if (also) {
      also();
    }
  };
}

void screen_limit::report_arrivals(const session_id& session, suspect& watched) {
  if (const viewer_slot* viewer = viewers_.find(session)) {
    for (const segment_number number : std::exchange(watched.arrived, {})) {
      sessions_.note_draw(viewer->lease, number, 1);
    }
  }
}

bool screen_limit::admits(viewer_slot& viewer, const model::seal& sealed, track_id track, int part) {
  if (!holds(viewer.place.session.session)) {
    return true;
  }
  const millis now_ms = clock_.now_ms();
  hold& held = held_.at(viewer.place.session.session);
  if (part > 1 ? held.parts_paid_for == 0 : held.used_until_ms > now_ms + segment_period_ms) {
    refused_.Increment();
    if (is_copy(viewer, sealed.number(), track, part)) {
      sessions_.note_draw(viewer.lease, sealed.number(), held.retried == sealed.number() ? 0 : 1);
      held.retried = held.sent == sealed.number() ? std::nullopt : std::optional(sealed.number());
    }
    return false;
  }
  if (part > 1) {
    --held.parts_paid_for;
    return true;
  }
  // A first part pays for its whole segment, or first parts alone would use up the ration.
  const int parts = part == 0 ? 1 : std::max(static_cast<int>(sealed.planned_parts()), sealed.parts_size());
  const double video_ms = part == 0 ? sealed.duration_ms() : sealed.parts(0).duration_ms() * parts;
  held.parts_paid_for = std::min(held.parts_paid_for + parts - 1, max_parts_paid_for);
  held.used_until_ms = std::max(held.used_until_ms, now_ms - segment_period_ms) +
                       std::lround(video_ms * held.edges / screens_allowed);
  return true;
}

std::vector<admin::shared_session> screen_limit::report() const {
  std::vector<admin::shared_session> all;
  for (const auto& [session, held] : held_) {
    all.push_back(held.described);
  }
  return all;
}

void screen_limit::on_sharing(const session_claims& session, sessions::sharing news) {
  const bool was_suspected = suspects_.contains(session.session);
  suspect& watched = suspects_[session.session];
  const feed::match* match = feed_.find(session.match);
  const millis segment_ms = match != nullptr ? manifest::usual_segment_ms(*match) : segment_period_ms;
  watched.until_ms = clock_.now_ms() + segment_ms + hold_ms;
  report_arrivals(session.session, watched);
  if (!sweep_.pending()) {
    sweep_.every(segment_period_ms / 2, [this] { release_lapsed(); });
  }
  if (news.only_suspected) {
    return;
  }
  const auto [entry, is_new] = held_.try_emplace(session.session);
  hold& held = entry->second;
  held.edges = std::max(news.edges, 1U);
  held.until_ms = watched.until_ms;
  held.described.set_copies(news.copies);
  if (session.member != 0) {  // a place that is only reserved does not say
    held.described.set_member(session.member);
  }
  if (!is_new) {
    return;
  }
  // An edge that has restarted, or that the session has just come to, waits for the others' turns.
  const double others_ms =
      was_suspected ? 0 : static_cast<double>(segment_ms) * (held.edges - 1) / screens_allowed;
  held.used_until_ms = clock_.now_ms() + std::lround(others_ms);
  held.described.set_session(session_text(session.session));
  held.described.set_match(match != nullptr ? match->info.name() : "");
  log::warn("a session is on several screens, and is held to one", {{"session", held.described.session()},
                                                                    {"match", held.described.match()},
                                                                    {"member", member_text(session.member)},
                                                                    {"copies", news.copies}});
  held_gauge_.Set(static_cast<double>(held_.size()));
}

void screen_limit::release_lapsed() {
  const auto lapsed = [this](const auto& each) { return clock_.now_ms() > each.second.until_ms; };
  absl::erase_if(held_, lapsed);
  absl::erase_if(suspects_, lapsed);
  held_gauge_.Set(static_cast<double>(held_.size()));
  if (suspects_.empty() && held_.empty()) {
    sweep_.stop();
  }
}

}  // namespace touchline::edge
