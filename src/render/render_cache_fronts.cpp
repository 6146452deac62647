#include <algorithm>

#include "render/render_cache.h"

namespace touchline::render {

void render_cache::apply(const front_wants& wants) {
  TOUCHLINE_ASSERT(clock_.runs_here());
  fronts_.note_overload(wants.from, wants.overloaded);
  for (const auto& [key, named] : wants.sources) {
    source& from = open_source(key);
    if (std::ranges::find(from.fronts, wants.from) == from.fronts.end()) {
      from.fronts.push_back(wants.from);
    }
    if (from.now == source::state::unavailable || (named.lacking && from.prepared)) {
      tell_source(wants.from, key, from);
    }
    for (const front_wants::object& asked : named.objects) {
      if (asked.given_up) {
        on_given_up(wants.from, {key, asked.variant});
      } else if (from.now != source::state::unavailable) {
        on_wanted(wants.from, {key, asked.variant}, from, asked);
      }
    }
  }
  if (route_now_timer_.pending()) {
    route(routing::urgent);
  }
  fronts_.flush();
}

void render_cache::on_wanted(front_id front, const object_key& key, source& from,
                             const front_wants::object& asked) {
  const feed::match& match = *feed_.find(key.source.match);
  object& wanted = from.objects[key.variant];
  if (from.arrived() && !wanted.awaited()) {
    wanted.due =
        deadline_of(match, key.source.sequence, clock_.now_ms(), clock_.now_ms() - asked.requested_ms);
    if (wanted.upstream && clock_.running_ms() - wanted.requested_ms > health_.timeout_ms()) {
      wanted.upstream.reset();  // it was ordered, and the order or its answer may be lost
      wanted.viewers_reported = 0;
    }
  }
  if (!wanted.awaited_here()) {
    wanted.requested_ms = clock_.running_ms();
  }
  claim* const known = std::ranges::find(wanted.claims, front, &claim::front);
  claim& its = known != wanted.claims.end() ? *known : wanted.claims.emplace_back(claim{front});
  if (asked.viewers > its.viewers && !spliced(key.source)) {
    orders_.note(match, key, asked.viewers - its.viewers);
  }
  wanted.viewers = wanted.viewers - its.viewers + asked.viewers;
  its = {.front = front, .viewers = asked.viewers};
  if (from.prepared && !wanted.body.empty()) {
    tell_object(key, wanted, wanted.body);
    return;
  }
  // Once the source has arrived its jobs are queued, and a count matters only if it is the first.
  if (wanted.body.empty() && (!from.arrived() || wanted.viewers_reported == 0)) {
    route_later(from, key.variant, wanted);
  }
  from.open = true;
  if (from.arrived()) {
    review_soon();
  }
}

void render_cache::on_given_up(front_id front, const object_key& key) {
  object* wanted = store_.find(key);
  if (wanted == nullptr) {
    return;
  }
  claim* const its = std::ranges::find(wanted->claims, front, &claim::front);
  if (its != wanted->claims.end() && std::exchange(its->waits, false)) {
    wanted->viewers -= std::exchange(its->viewers, 0);
    if (!wanted->awaited_here()) {
      give_up(key);
    }
  }
}

void render_cache::give_up(const object_key& key) {
  object* wanted = store_.find(key);
  if (wanted == nullptr || !wanted->body.empty()) {
    return;
  }
  if (const auto upstream = std::exchange(wanted->upstream, std::nullopt)) {
    cancel_request(*upstream, key);
  }
  tell_object(key, *wanted, {});
  cancel_if_unwanted(*wanted);
}

void render_cache::tell_source(front_id front, const source_key& key, const source& from) {
  fronts_.news_for(front).sources.push_back({key, from.prepared, spliced(key), from.has_no_slate});
}

void render_cache::tell_object(const object_key& key, object& wanted, const buffer_chain& body) {
  for (claim& each : wanted.claims) {
    if (std::exchange(each.waits, false) || !body.empty()) {
      fronts_.news_for(each.front).objects.push_back({key, body});
    }
    each.viewers = 0;
  }
  if (!body.empty()) {
    wanted.claims.clear();
  }
  wanted.viewers = wanted.viewers_reported = 0;
}

}  // namespace touchline::render
