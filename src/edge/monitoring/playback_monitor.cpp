#include "edge/monitoring/playback_monitor.h"

#include <algorithm>
#include <ranges>

#include "model/tunables.h"
#include "util/prefetch.h"

namespace touchline::edge {
namespace {

constexpr millis playback_sweep_ms = 60'000;
constexpr millis playback_kept_ms = 3'600'000;
/// Beyond these, a history is kept only while its viewer is here.
constexpr std::size_t max_histories = 100'000;

struct event_words {
  const char* name;
  const char* value;
};
constexpr auto words = std::to_array<event_words>({{"arrived"},
                                                   {"failed_over", "from"},
                                                   {"rendition", "height"},
                                                   {"stall"},
                                                   {"slow", "wait_ms"},
                                                   {"plain"},
                                                   {"blackout"}});

util::json or_null(std::optional<std::uint32_t> value) {
  return value ? util::json(*value) : util::json();
}

/// A player asks once a segment. One that has stopped may be counted at another edge by now.
bool is_asking(const viewer_slot& viewer, const feed::follower& feed, millis now_ms) {
  if (!viewer.visit.is_quiet(now_ms)) {
    return true;
  }
  const feed::match* match = feed.find(viewer.place.session.match);
  return match != nullptr &&
         viewer.visit.quiet_ms(now_ms) < millis{match->newest_seal().duration_ms()} * 3 / 2;
}

}  // namespace

playback_monitor::playback_monitor(util::scheduler& clock)
    : clock_(clock), sweep_(clock, util::priority::upkeep) {
  sweep_.every(playback_sweep_ms, [this] { forget_old(); });
}

playback_monitor::history& playback_monitor::history_of(const viewer_slot& viewer) {
  const session_claims& claims = viewer.place.session;
  by_lease_.resize(std::max<std::size_t>(by_lease_.size(), viewer.lease + 1));
  history*& known = by_lease_[viewer.lease];
  if (known == nullptr || known->session != claims.session) {
    known = &histories_
                 .try_emplace(claims.session, history{.session = claims.session,
                                                      .first_ms = clock_.now_ms(),
                                                      .last_ms = clock_.now_ms(),
                                                      .match = &matches_[claims.match]})
                 .first->second;
  }
  return *known;
}

void playback_monitor::note(history& of, event_kind kind, std::uint32_t value) {
  event& newest = of.events.front();
  const bool repeats = kind >= event_kind::stall && newest.kind == kind &&
                       newest.times < std::numeric_limits<std::uint16_t>::max();
  if (!repeats) {
    std::shift_right(of.events.begin(), of.events.end(), 1);
    newest = {.kind = kind};
  }
  newest.at_ms = clock_.now_ms();
  newest.value = std::max(newest.value, value);
  ++newest.times;
}

void playback_monitor::requested(const session_request& request, const viewer_slot& viewer) {
  history& of = history_of(viewer);
  const cmcd said = cmcd_of(request.http);
  of.last_ms = clock_.now_ms();
  // A load balancer sends a session to any edge, so there it means nothing that no place was reserved.
  const bool failed_over =
      viewer.place.displaced && (!viewer.by_shared_url || request.http.parameter("from"));
  of.starting |= of.visit_ms < 0 && said.starting && !failed_over;
  if (std::exchange(of.visit_ms, viewer.place.since_ms) != viewer.place.since_ms) {
    note(of, failed_over ? event_kind::failed_over : event_kind::arrived, viewer.came_from);
  }
  if (said.present) {
    take_report(of, said);
  }
}

/// Version 1 has no start time. It is taken to end with the first request that is no longer urgent.
void playback_monitor::take_report(history& of, cmcd said) {
  if (!said.starting && std::exchange(of.starting, false) && !said.start_ms) {
    said.start_ms = of.last_ms - of.first_ms;
  }
  if (said.start_ms && !of.player.start_ms) {
    of.player.start_ms = said.start_ms;
    start_times_.Observe(*said.start_ms / 1000.0);
  }
  if (said.bitrate_kbit_s) {
    of.player.bitrate_kbit_s = said.bitrate_kbit_s;
    bitrates_.Increment(*said.bitrate_kbit_s * 1000.0);
    bitrate_reports_.Increment();
  }
  if (said.stalled && !of.starting) {
    ++of.stalls;
    stalls_.Increment();
    of.match->set_stalls(of.match->stalls() + 1);
    note(of, event_kind::stall);
  }
  of.player.buffer_ms = said.buffer_ms;
}

void playback_monitor::prefetch(const viewer_slot& viewer) const {
  if (viewer.lease < by_lease_.size() && by_lease_[viewer.lease] != nullptr) {
    util::prefetch(by_lease_[viewer.lease]->session);
    util::prefetch(by_lease_[viewer.lease]->track);
  }
}

void playback_monitor::sent(const segment_request& request, bool plain, std::optional<millis> wait_ms) {
  history& of = history_of(*request.viewer);
  ++of.segments;
  of.match->set_segments(of.match->segments() + 1);
  if (const model::seal& sealed = request.match->newest_seal();
      std::exchange(of.track, request.track) != request.track && request.track < sealed.tracks_size()) {
    note(of, event_kind::rendition, sealed.tracks(request.track).height());
  }
  if (plain) {
    of.match->set_plain(of.match->plain() + 1);
  }
  if (wait_ms && *wait_ms > on_time_ms) {
    of.match->set_slow(of.match->slow() + 1);
    note(of, event_kind::slow, static_cast<std::uint32_t>(*wait_ms));
  } else if (plain || request.shows.slate) {
    note(of, plain ? event_kind::plain : event_kind::blackout);
  }
}

void playback_monitor::forget_old() {
  const millis oldest_ms =
      clock_.now_ms() - (histories_.size() > max_histories ? playback_sweep_ms : playback_kept_ms);
  for (history*& each : by_lease_) {
    each = each != nullptr && each->last_ms >= oldest_ms ? each : nullptr;
  }
  absl::erase_if(histories_, [oldest_ms](const auto& each) { return each.second.last_ms < oldest_ms; });
}

util::json playback_monitor::describe(const session_id& session, const edge_context& edge) const {
  const auto found = histories_.find(session);
  if (found == histories_.end()) {
    return nullptr;
  }
  const history& of = found->second;
  const millis to_unix_ms = edge.time.now_ms().value_or(clock_.wall_ms()) - clock_.now_ms();
  util::json events = util::json::array();
  for (const event& each : of.events | std::views::reverse) {
    const auto& [name, value] = words.at(static_cast<std::size_t>(each.kind));
    if (each.times == 0) {
      continue;
    }
    events.push_back({{"time", each.at_ms + to_unix_ms}, {"event", name}, {"times", each.times}});
    if (value != nullptr) {
      events.back()[value] = each.kind == event_kind::failed_over && edge.view.knows(each.value)
                                 ? util::json(edge.view.node(each.value).name())
                                 : util::json(each.value);
    }
  }
  return {{"from", of.first_ms + to_unix_ms},
          {"until", of.last_ms + to_unix_ms},
          {"segments", of.segments},
          {"start_ms", or_null(of.player.start_ms)},
          {"stalls", of.stalls},
          {"kbit_s", or_null(of.player.bitrate_kbit_s)},
          {"buffer_ms", or_null(of.player.buffer_ms)},
          {"events", std::move(events)}};
}

std::map<match_id, std::uint32_t> playback_monitor::watched(const edge_context& edge) const {
  std::map<match_id, std::uint32_t> viewers;
  const millis now_ms = clock_.now_ms();
  for (const viewer_slot& each : edge.viewers.slots()) {
    if (each.taken && matches_.contains(each.place.session.match)) {
      viewers[each.place.session.match] +=
          each.visit.counts(now_ms) && is_asking(each, edge.feed, now_ms) ? 1 : 0;
    }
  }
  return viewers;
}

}  // namespace touchline::edge
