#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "overlay/input/catalogue.h"
#include "render/render_cache.h"
#include "util/log.h"

#include "model/tracks.h"

namespace touchline::render {
namespace {

/// A machine this slow shares its cores, and a hedge would take them from the peer that it is waiting for.
constexpr double max_slowdown_to_hedge = 2;

/// The rendering that a message between machines must save. It is far more than a message's own processor
/// time, since packets run short first. See journal/composite-bundles.md.
constexpr double message_cost_ms = 1;

/// The wait that a second bundle to each peer must save their viewers.
constexpr double second_bundle_ms = 8;

// A peer may be this many segments ahead of this machine before its requests are turned down.
constexpr segment_number max_segments_ahead = 8;

}  // namespace

void render_cache::on_batch(node_id from, const source_key& key, const wire::batch& batch) {
  health_.heard(from);
  for (const std::uint64_t variant : batch.cancelled()) {
    if (object* wanted = store_.find({key, combination::unpack(variant)})) {
      wanted->peers.erase(std::ranges::remove(wanted->peers, from).begin(), wanted->peers.end());
      cancel_if_unwanted(*wanted);
    }
  }
  for (const std::uint64_t variant : batch.refused()) {
    on_refusal(from, {key, combination::unpack(variant)});
  }
  if (!batch.requested().empty()) {
    on_request(from, key, batch);
  }
  route_soon();
}

void render_cache::on_request(node_id from, const source_key& key, const wire::batch& batch) {
  const feed::match* match = feed_.find(key.match);
  if (match == nullptr || key.sequence > match->next() + max_segments_ahead ||
      batch.viewers_size() != batch.requested_size() || batch.waited_for_size() != batch.requested_size()) {
    channel_.send_unavailable(from);
    return;
  }
  if (match->lacks_part(key.sequence, key.part)) {
    return;
  }
  source& held = open_source(key);
  if (held.now == source::state::unavailable) {
    channel_.send_unavailable(from);
    return;
  }
  may_offer_help_ |= held.arrived();
  deadline due = deadline_of(*match, key.sequence, clock_.now_ms());
  due.at_ms = batch.budget_ms() != 0 ? clock_.now_ms() + batch.budget_ms() : due.at_ms;
  for (int index = 0; index < batch.requested_size(); ++index) {
    const object_key named{key, combination::unpack(batch.requested(index))};
    if (!overlay::in_catalogue(match->info.choices(), named.variant)) {
      channel_.refuse(from, named);
      continue;
    }
    object& wanted = held.objects[named.variant];
    if (!wanted.body.empty()) {
      channel_.send_object({&from, 1}, named, wanted.body);
      holds_urgent_answers_ |= batch.waited_for(index);
      continue;
    }
    if (held.arrived() && !wanted.awaited()) {
      wanted.due = due;
    }
    if (std::ranges::find(wanted.peers, from) == wanted.peers.end()) {
      wanted.peers.push_back(from);
    }
    wanted.peer_viewers += batch.viewers(index);
    wanted.peer_viewers_wait |= batch.waited_for(index);
    held.open = true;
    render_here(named, held, wanted);
  }
}

/// The peer's queue is too long, which says nothing of this machine's.
void render_cache::on_refusal(node_id from, const object_key& key) {
  object* wanted = store_.find(key);
  if (wanted == nullptr || wanted->upstream != from) {
    return;
  }
  wanted->upstream.reset();
  const source& held = *store_.find(key.source);
  const bool worth_trying = wanted->viewers > 0 && !fronts_.any_overloaded();
  if (wanted->render_here || !held.arrived() || (worth_trying && hedging_.allow())) {
    render_here(key, held, *wanted);
  } else {
    give_up(key);
  }
}

void render_cache::on_object(node_id from, const object_key& key, buffer_chain body) {
  health_.heard(from);
  object* wanted = store_.find(key);
  if (wanted != nullptr && wanted->body.empty()) {
    complete(key, *wanted, std::move(body), false);
  }
}

void render_cache::on_bundle_end(node_id from, double slowdown) {
  health_.heard(from);
  fronts_.flush();
  owners_.report_slowdown(from, slowdown);
}

void render_cache::on_unavailable(node_id from) {
  health_.missed(from);
  for (auto& [key, held] : store_.sources()) {
    for (auto& [variant, wanted] : held.objects) {
      if (wanted.upstream == from) {
        fail_over({key, variant}, held, wanted);
      }
    }
  }
  route(routing::all);  // now, before anything else from that peer makes it seem usable again
}

/// Those of a burst leave together at its end, or with a report of progress. Those that viewers wait for
/// leave once they are all ready, unless the rest nearly are.
void render_cache::release_answers() {
  if (!scheduler_.has_work(urgency::ordered) ||
      (holds_urgent_answers_ && !scheduler_.has_work(urgency::live) &&
       scheduler_.work_left_ms(urgency::ordered) > second_bundle_ms)) {
    holds_urgent_answers_ = false;
    channel_.release_answers();
  }
}

/// A silent peer is told nothing. If it answers after all, the first copy is used.
void render_cache::cancel_request(node_id peer, const object_key& key) {
  if (health_.responsive(peer) && scheduler_.cost_ms(key.source) >= message_cost_ms && !health_.panicking()) {
    channel_.cancel(peer, key);
  }
}

bool render_cache::spliced(const source_key& key) const {
  const feed::match* match = feed_.find(key.match);
  return match != nullptr &&
         (compositor_.splices(match->info) || model::is_separate_audio(match->newest_seal(), key.track));
}

/// A cost that has yet to be measured may be any, and so may that of a machine which has been ejected.
bool render_cache::worth_asking(const source_key& key, std::size_t objects, int messages) const {
  const double render_ms = scheduler_.cost_ms(key);
  return !health_.panicking() && (render_ms == 0 || !owners_.usable(self_) ||
                                  static_cast<double>(objects) * render_ms >= messages * message_cost_ms);
}

void render_cache::review_soon() {
  if (!review_timer_.pending()) {
    review_timer_.once(tune::review_every_ms(), [this] { review(); });
  }
}

/// Looks at every object that somebody waits for, for as long as there are any.
void render_cache::review() {
  std::vector<std::pair<std::uint32_t, object_key>> late;
  boost::unordered_flat_set<node_id> owed;
  bool open = false;
  for (auto& [key, from] : store_.sources()) {
    if (!from.arrived() || !std::exchange(from.open, false)) {
      continue;
    }
    for (auto& [variant, wanted] : from.objects) {
      from.open = from.open || wanted.awaited();
      owed.insert(wanted.peers.begin(), wanted.peers.end());
      if (!wanted.awaited_here()) {
        continue;
      }
      if (renderer_is_down(wanted)) {
        fail_over({key, variant}, from, wanted);
      } else if (wanted.upstream && !wanted.render_here && wanted.viewers > 0 &&
                 clock_.running_ms() - wanted.requested_ms > late_after_ms(from.burst, wanted)) {
        late.push_back({wanted.viewers, {key, variant}});
      }
    }
    if (from.open) {  // they learn how slow its compositing is, even if none of that finishes
      std::ranges::for_each(from.fronts, [this](front_id front) { fronts_.news_for(front); });
    }
    open = open || from.open;
  }
  hedge(std::move(late));
  release_answers();
  report_progress(owed);
  review_timer_.stop();
  if (route_now_timer_.pending()) {
    route(routing::urgent);
  } else if (open || owing_since_ms_) {
    review_soon();
  }
}

/// In a burst, an owner is late once it has taken twice as long as most of them did. So when all are slow,
/// none is late.
millis render_cache::late_after_ms(const burst_progress& burst, const object& wanted) const {
  if (wanted.requested_ms > burst.began_ms || burst.objects < view_.machines_of(view_.own_site()).size()) {
    return health_.timeout_ms();
  }
  return burst.median_ms ? std::max(2 * *burst.median_ms, tune::review_every_ms())
                         : tune::max_peer_timeout_ms();
}

bool render_cache::renderer_is_down(const object& wanted) {
  if (!wanted.upstream) {
    return wanted.job && !owners_.usable(self_) && !health_.panicking();
  }
  const node_id peer = *wanted.upstream;
  const millis silent_ms = clock_.running_ms() - std::max(wanted.requested_ms, channel_.heard_ms(peer));
  if (silent_ms > health_.timeout_ms() && owners_.usable(peer)) {
    if (health_.panicking()) {
      return true;
    }
    log::warn("a site peer is silent, so its composites are made elsewhere",
              {{"machine", view_.node(peer).name()}});
    silent_peers_.Increment();
    health_.missed(peer);
  }
  return !owners_.usable(peer);
}

void render_cache::fail_over(const object_key& key, source& from, object& wanted) {
  if (const auto upstream = std::exchange(wanted.upstream, std::nullopt)) {
    cancel_request(*upstream, key);
  } else if (wanted.peers.empty() && scheduler_.cancel(*wanted.job)) {
    wanted.job.reset();
    wanted.render_here = false;
  }
  wanted.viewers_reported = 0;
  route_later(from, key.variant, wanted);
}

/// On shared cores the time would be taken from the peers that it was meant to help.
bool render_cache::has_time_to_spare() const {
  return !scheduler_.has_work(urgency::live) && slowdown() < max_slowdown_to_hedge && owners_.usable(self_) &&
         !fronts_.any_overloaded();
}

/// Owners render the most watched first, so this machine starts from the other end.
void render_cache::hedge(std::vector<std::pair<std::uint32_t, object_key>> late) {
  if (late.empty() || !has_time_to_spare()) {
    return;
  }
  std::ranges::sort(late);
  double planned_ms = 0;
  for (const auto& [viewers, key] : late) {
    if (planned_ms > static_cast<double>(tune::review_every_ms()) || !hedging_.allow()) {
      break;
    }
    planned_ms += scheduler_.cost_ms(key.source);
    render_here(key, *store_.find(key.source), *store_.find(key));
  }
  scheduler_.dispatch();
}

void render_cache::report_progress(const boost::unordered_flat_set<node_id>& owed) {
  if (owed.empty() && !channel_.holds_answers()) {
    owing_since_ms_.reset();
    return;
  }
  // Peers count silence from the source's arrival, so a short burst needs no report.
  owing_since_ms_ = owing_since_ms_.value_or(clock_.now_ms());
  if (clock_.now_ms() - *owing_since_ms_ < tune::peer_timeout_ms() / 2) {
    return;
  }
  owing_since_ms_ = clock_.now_ms();
  channel_.release_answers();
  owners_.report_slowdown(self_, slowdown());
  for (const node_id peer : owed) {
    channel_.send_progress(peer);
  }
}

}  // namespace touchline::render
