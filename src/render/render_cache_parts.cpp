// While a segment is open, the machine that is to render a variant of it renders that variant of each part as
// it comes. The compositor keeps what it needs of that, so the last part is all that is left for the burst.
// Nothing depends on this work: the whole segment's job does whatever part of it is missing.
#include "render/render_cache.h"

namespace touchline::render {

void render_cache::render_parts(const object_key& whole, object& wanted) {
  const feed::match& match = *feed_.find(whole.source.match);
  if (whole.source.part != 0 || whole.source.sequence != match.next()) {
    return;
  }
  // Spliced bands are all drawn for the first part.
  const int parts = spliced(whole.source) ? std::min(match.open_parts(), 1) : match.open_parts();
  while (wanted.parts_queued < parts) {
    object_key key = whole;
    key.source.part = ++wanted.parts_queued;
    source& from = open_source(key.source);
    object& part = from.objects[key.variant];
    if (part.body.empty() && !part.render_here) {
      part.due = deadline_of(match, key.source.sequence, clock_.now_ms());
      part.peer_viewers += wanted.viewers + wanted.peer_viewers;
      part.peer_viewers_wait = true;
      render_here(key, from, part);
    }
  }
}

void render_cache::part_arrived(const source_key& whole, source& from) {
  for (auto& [variant, wanted] : from.objects) {
    if (wanted.render_here) {
      render_parts({whole, variant}, wanted);
    }
  }
  route_soon();
}

void render_cache::cancel_parts(const object_key& whole, object& wanted) {
  for (object_key key = whole; wanted.parts_queued > 0; --wanted.parts_queued) {
    key.source.part = wanted.parts_queued;
    if (object* part = store_.find(key)) {
      cancel_if_unwanted(*part);
    }
  }
}

/// It was requested ahead and will never come. Every machine learns that from the seal, so no peer is told.
void render_cache::drop_part(const source_key& key, source& from) {
  from.now = source::state::unavailable;
  from.objects.clear();
  for (const front_id front : from.fronts) {
    tell_source(front, key, from);
  }
}

}  // namespace touchline::render
