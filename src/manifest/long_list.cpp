#include "manifest/long_list.h"

#include "manifest/targets.h"
#include "model/timeline.h"

namespace touchline::manifest {
namespace {

millis skip_boundary_ms(const feed::match& match) {
  return millis{target_duration_s(match)} * skip_boundary_targets * 1000;
}

}  // namespace

segment_list list_all(const feed::match& match, track_id track, const model::seal* latest) {
  segment_list list = list_segments(match, {.track = track, .exactly = match.seals.size(), .latest = latest});
  list.is_long = true;
  return list;
}

bool can_skip(const feed::match& match) {
  return match.info.ended_ms() == 0 && skip_boundary_ms(match) < max_listed_ms;
}

segment_list list_changes(const feed::match& match, track_id track, const model::seal& first) {
  // The newest is not counted, since a track may be cut a little differently from its seals.
  segment_number from = match.next() - 1;
  for (millis listed_ms = 0;
       listed_ms < skip_boundary_ms(match) && from > first.number() && match.find(from - 1);) {
    listed_ms += match.find(--from)->sealed.duration_ms();
  }
  segment_list list = list_segments(
      match, {.track = track, .exactly = std::min<std::size_t>(match.next() - from, match.seals.size())});
  list.is_long = true;
  if (const listed_segment& kept = list.segments.front(); kept.number > first.number()) {
    const auto last = match.find(kept.number - 1);
    list.skipped = {first.number(), model::discontinuities(first),
                    last ? model::discontinuities(last->sealed) : kept.discontinuities};
  }
  return list;
}

}  // namespace touchline::manifest
