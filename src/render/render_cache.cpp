#include "render/render_cache.h"

#include <algorithm>

#include "model/tracks.h"
#include "render/source_reader.h"
#include "render/untouched_source.h"
#include "util/log.h"

namespace touchline::render {

render_cache::render_cache(const render_context& context)
    : clock_(context.clock),
      self_(context.view.self()),
      view_(context.view),
      health_(context.health),
      feed_(context.feed),
      compositor_(context.compositor),
      threads_a_core_(context.threads / context.cores),
      store_(context.clock, context.feed,
             [this](const source_key& key, const source& from) {
               for (const front_id front : from.fronts) {
                 fronts_.tell_evicted(front, key);
               }
             }),
      scheduler_(
          context.clock, context.run, context.threads, context.cores,
          [this](const object_key& key, buffer_chain body) { on_rendered(key, std::move(body)); },
          [this] { on_batch_rendered(); }),
      owners_(
          context.clock, context.view, context.gossip, context.health, context.threads,
          [this] { return slowdown(); }, context.is_slow),
      channel_(context.clock, context.peers, *this),
      hedging_(context.clock),
      route_ahead_timer_(context.clock),
      route_now_timer_(context.clock),
      review_timer_(context.clock),
      address_(context.clock, context.inbox, *this) {
  feed_.watch([this](const feed::match& match) { match_changed(match); });
}

std::optional<node_id> render_cache::owner_of(match_id match, combination variant) const {
  const feed::match* known = feed_.find(match);
  return known != nullptr ? std::optional(owners_.choose(variant, known->info.choices())) : std::nullopt;
}

void render_cache::match_changed(const feed::match& match) {
  const match_id id = match.info.id();
  creatives_.match_changed(match);
  auto& sources = store_.sources();
  for (auto next = sources.lower_bound({id}); next != sources.end() && next->first.match == id; ++next) {
    auto& [key, from] = *next;
    if (!from.arrived() && match.has_come(key.sequence, key.part)) {
      source_arrived(key, from, match);
    } else if (!from.arrived() && match.open_parts() > 0) {
      part_arrived(key, from);
    } else if (from.arrived() && from.open) {
      tighten_deadlines(key, from, match);
    }
  }
  orders_.forget_ended(feed_);
  orders_.renew(match, std::bind_front(&render_cache::order, this));
  review();
}

source& render_cache::open_source(const source_key& key) {
  source& from = store_.use(key);
  const feed::match& match = *feed_.find(key.match);
  if (from.now == source::state::unavailable || (!from.arrived() && match.has_come(key.sequence, key.part))) {
    source_arrived(key, from, match);
    review_soon();
  }
  return from;
}

void render_cache::source_arrived(const source_key& key, source& from, const feed::match& match) {
  if (match.lacks_part(key.sequence, key.part)) {
    drop_part(key, from);
    return;
  }
  from.now = source::state::preparing;
  from.used_ms = clock_.now_ms();
  channel_.release_orders(key);
  may_offer_help_ = true;
  const deadline due = deadline_of(match, key.sequence, clock_.now_ms());
  from.burst = {.began_ms = clock_.running_ms()};
  for (auto& [variant, wanted] : from.objects) {
    cancel_parts({key, variant}, wanted);
    wanted.due = due;
    wanted.requested_ms = from.burst.began_ms;
    from.burst.objects += wanted.body.empty() && wanted.awaited_here() ? 1 : 0;
  }
  burst_objects_total_ += from.burst.objects;
  read_source(
      clock_, feed_, match, key,
      [this, key, &match](shared_bytes base) { load(key, match, std::move(base)); },
      creatives_.media_of(key));
}

void render_cache::load(const source_key& key, const feed::match& match, shared_bytes base) {
  if (base == no_slate()) {
    store_.find(key)->has_no_slate = true;
    base = nullptr;
  }
  const auto held = match.find_or_open(key.sequence);
  if (held && base && !model::is_separate_audio(held->sealed, key.track)) {
    compositor_.load(match.info, model::seal_of_track(held->sealed, key.track),
                     [this, key, &match, base = std::move(base)] { prepare(key, match, base); });
  } else {
    prepare(key, match, std::move(base));
  }
}

void render_cache::prepare(const source_key& key, const feed::match& match, shared_bytes base) {
  source& from = *store_.find(key);
  const auto held = match.find_or_open(key.sequence);
  try {
    if (base && held) {
      store_.charge(from, base->size());
      from.prepared =
          model::is_separate_audio(held->sealed, key.track)
              ? std::make_shared<untouched_source>(std::move(base))
              : compositor_.prepare(key, match.info, model::seal_of_track(held->sealed, key.track),
                                    std::move(base));
    }
  } catch (const std::exception& failure) {
    log::error("a segment could not be prepared", {{"segment", key.sequence}, {"cause", failure.what()}});
  }
  from.now = from.prepared ? source::state::prepared : source::state::unavailable;
  for (const front_id front : from.fronts) {
    tell_source(front, key, from);
  }
  std::vector<node_id> disappointed;
  for (auto& [variant, wanted] : from.objects) {
    if (from.prepared && !wanted.body.empty()) {  // the owner had the source before this machine did
      tell_object({key, variant}, wanted, wanted.body);
    } else if (from.prepared && wanted.render_here) {
      render_here({key, variant}, from, wanted);
    } else if (!from.prepared) {
      wanted.render_here = false;
      wanted.upstream.reset();
      disappointed.insert(disappointed.end(), wanted.peers.begin(), wanted.peers.end());
      wanted.peers.clear();
      wanted.viewers = wanted.viewers_reported = wanted.peer_viewers = 0;
      wanted.claims.clear();
    }
  }
  std::ranges::sort(disappointed);
  std::ranges::for_each(disappointed.begin(), std::ranges::unique(disappointed).begin(),
                        [this](node_id peer) { channel_.send_unavailable(peer); });
  route_soon();
}

void render_cache::tighten_deadlines(const source_key& key, source& from, const feed::match& match) {
  const millis at_ms = deadline_of(match, key.sequence, clock_.now_ms()).at_ms;
  for (auto& [variant, wanted] : from.objects) {
    if (wanted.awaited() && at_ms < wanted.due.at_ms) {
      wanted.due.at_ms = at_ms;
      if (wanted.job) {
        render_here({key, variant}, from, wanted);
      }
    }
  }
}

void render_cache::route_later(source& from, combination variant, object& wanted) {
  if (!std::exchange(wanted.needs_routing, true)) {
    from.unrouted.push_back(variant);
  }
  if (from.arrived()) {
    route_soon();
  } else {
    route_ahead();
  }
}

void render_cache::route_ahead() {
  if (!route_ahead_timer_.pending()) {
    route_ahead_timer_.once(tune::request_ahead_every_ms(), [this] {
      channel_.release_orders();
      route(routing::all);
    });
  }
}

void render_cache::route_soon() {
  if (!route_now_timer_.pending()) {
    route_now_timer_.once(0, [this] { route(routing::urgent); });
  }
}

void render_cache::route(routing which) {
  route_now_timer_.stop();
  for (auto& [key, from] : store_.sources()) {
    if (!from.unrouted.empty() && (which == routing::all || from.arrived() || key.part != 0)) {
      route(key, from);
    }
  }
  scheduler_.dispatch();
  release_answers();
  channel_.flush();
  fronts_.flush();
  review_soon();
}

render_cache::variants_by_owner render_cache::take_unrouted(const source_key& key, source& from) {
  const bool is_shared = !spliced(key);
  variants_by_owner by_owner;
  for (const combination variant : std::exchange(from.unrouted, {})) {
    const auto entry = from.objects.find(variant);
    if (entry == from.objects.end() || !std::exchange(entry->second.needs_routing, false) ||
        !entry->second.body.empty() || !entry->second.awaited_here()) {
      continue;
    }
    const object& wanted = entry->second;
    if (!wanted.upstream) {
      const bool stays = !is_shared || (wanted.render_here && owners_.usable(self_));
      by_owner[stays ? self_ : owner_of(key.match, variant).value_or(self_)].push_back(variant);
    } else if (wanted.viewers_reported == 0 && wanted.viewers > 0) {  // its first viewer within the quota
      request(*wanted.upstream, {key, variant}, from, entry->second);
    }
  }
  return by_owner;
}

void render_cache::route(const source_key& key, source& from) {
  // The answer to a request for the next segment comes in a bundle that is sent anyway.
  const bool is_ahead = !from.arrived() && key.part == 0;
  for (const auto& [owner, variants] : take_unrouted(key, from)) {
    const bool asks = owner != self_ && worth_asking(key, variants.size(), is_ahead ? 1 : 2);
    for (const combination variant : variants) {
      object& wanted = from.objects.at(variant);
      if (asks) {
        request(owner, {key, variant}, from, wanted);
      } else if (owner != self_ && is_ahead) {  // more may come, and make it worth a message
        wanted.needs_routing = true;
        from.unrouted.push_back(variant);
      } else {
        not_asked_for_.Increment(owner != self_ ? 1 : 0);
        wanted.requested_ms = wanted.render_here ? wanted.requested_ms : clock_.running_ms();
        wanted.viewers_reported = wanted.viewers;
        render_here({key, variant}, from, wanted);
      }
    }
  }
}

void render_cache::request(node_id owner, const object_key& key, const source& from, object& wanted) {
  if (std::exchange(wanted.upstream, owner) != owner) {
    wanted.requested_ms = clock_.running_ms();
  }
  wanted.viewers_reported = wanted.viewers;
  channel_.request(owner, key, wanted.viewers,
                   from.arrived() ? std::max<millis>(wanted.due.at_ms - clock_.now_ms(), 1) : 0);
}

/// What this machine owns is made when a viewer or a peer asks for it.
void render_cache::order(const object_key& key, std::uint32_t viewers, bool waited_for) {
  const node_id owner = owner_of(key.source.match, key.variant).value_or(self_);
  if (owner == self_) {
    return;
  }
  object& wanted = store_.use(key.source).objects[key.variant];
  if (wanted.body.empty() && !wanted.upstream && !wanted.render_here) {
    wanted.upstream = owner;
    wanted.viewers_reported = viewers;
    channel_.order(owner, key, viewers, waited_for);
    route_ahead();
  }
}

/// Queues its job, or moves the job to the place that its viewers and deadline now give it.
void render_cache::render_here(const object_key& key, const source& from, object& wanted) {
  wanted.render_here = true;
  if (!from.arrived()) {
    render_parts(key, wanted);
  } else if (from.prepared && wanted.peers.empty() && from.prepared->only_joins(key.variant)) {
    tell_object(key, wanted, {});
    cancel_if_unwanted(wanted);
  } else if (from.prepared && (!wanted.job || scheduler_.cancel(*wanted.job))) {
    deadline due = wanted.due;
    if (due.kind == urgency::live && !wanted.awaited_here() && !wanted.peer_viewers_wait) {
      due.kind = urgency::ordered;
    }
    wanted.job = scheduler_.submit({key, from.prepared, spliced(key.source)}, due,
                                   wanted.viewers + wanted.peer_viewers);
  }
}

void render_cache::on_rendered(const object_key& key, buffer_chain body) {
  object* wanted = store_.find(key);
  if (wanted == nullptr || !wanted->body.empty()) {
    return;
  }
  wanted->job.reset();
  if (!body.empty()) {
    hedging_.count_work();
    complete(key, *wanted, std::move(body), true);
    return;
  }
  for (const node_id peer : wanted->peers) {
    channel_.refuse(peer, key);
  }
  release_answers();
  wanted->peers.clear();
  wanted->peer_viewers = 0;
  wanted->render_here = false;
  if (!wanted->upstream) {
    give_up(key);
  }
}

void render_cache::on_batch_rendered() {
  offer_help();
  release_answers();
  fronts_.flush();
}

void render_cache::complete(const object_key& key, object& wanted, buffer_chain body, bool rendered_here) {
  source& from = *store_.find(key.source);
  channel_.send_object(wanted.peers, key, body);
  holds_urgent_answers_ |= wanted.peer_viewers_wait && !wanted.peers.empty();
  if (wanted.awaited_here()) {
    from.burst.finish_one(clock_.running_ms());
  }
  if (wanted.job) {
    scheduler_.cancel(*wanted.job);
  }
  if (wanted.upstream && rendered_here) {
    cancel_request(*wanted.upstream, key);
  }
  // A part that nobody asked for was rendered only so that its segment would be ready sooner.
  const bool worth_keeping = !spliced(key.source) && (key.source.part == 0 || wanted.awaited());
  if (from.prepared) {
    tell_object(key, wanted, body);
  }
  if (worth_keeping || !from.prepared) {
    store_.charge(from, size_of(body));
    wanted = {.body = std::move(body), .claims = std::move(wanted.claims)};
  } else {
    from.objects.erase(key.variant);
  }
}

void render_cache::cancel_if_unwanted(object& wanted) {
  if (!wanted.awaited() && (!wanted.job || scheduler_.abandon(*wanted.job))) {
    wanted.job.reset();
    wanted.render_here = false;
    wanted.peer_viewers = 0;
  }
}

}  // namespace touchline::render
