#include "origin/ingest/seals/sealing.h"

#include <fmt/format.h>

#include "origin/encoder/twins.h"
#include "origin/keys/key_rotation.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

prometheus::Counter& discontinuities(std::string_view cause) {
  return util::counter("touchline_discontinuities_total",
                       "Segments that did not carry on from the one before", {{"cause", std::string(cause)}});
}

prometheus::Counter& twin_takeovers() {
  return util::counter(
      "touchline_twin_takeovers_total",
      "Times that an encoder went on from another's last frame, with nothing lost or repeated");
}

void report_discontinuity(const std::string& match, segment_number number, std::string_view cause) {
  if (cause == encoder::twin_took_over) {
    twin_takeovers().Increment();
    log::info("the live encoder's twin took over", {{"match", match}, {"segment", number}});
    return;
  }
  discontinuities(cause).Increment();
  log::warn("discontinuity", {{"match", match}, {"segment", number}, {"cause", cause}});
}

prometheus::Counter& tracks_filled_in() {
  return util::counter(
      "touchline_tracks_filled_in_total",
      "Segments of a track that did not come in time, and are another track's, silence or a gap");
}

const char* filling_of(std::size_t id, const std::vector<model::track>& tracks) {
  const model::track& track = tracks[id];
  if (!track.substituted() || (id == 0 && track.absent())) {
    return "a gap";
  }
  const auto has_lent = [&track](const model::track& each) {
    return !each.substituted() && std::ranges::equal(each.media().hashes(), track.media().hashes());
  };
  return std::ranges::any_of(tracks, has_lent) ? "another track" : "silence";
}

void report_filled_in(const std::string& match, segment_number number,
                      const std::vector<model::track>& tracks) {
  for (std::size_t id = 0; id < tracks.size(); ++id) {
    const model::track& track = tracks[id];
    if (!track.substituted() && !track.media().hashes().empty()) {
      continue;
    }
    tracks_filled_in().Increment();
    if (!track.absent()) {  // it may be gone for good
      log::warn("a track did not come in time, and was filled in",
                {{"match", match}, {"segment", number}, {"track", id}, {"with", filling_of(id, tracks)}});
    }
  }
}

}  // namespace

publish_result sealed(int status, std::uint64_t number) {
  return {status, fmt::format(R"({{"segment":{}}})", number)};
}

publish_result match_has_ended(const match_metadata& match) {
  return {409, "The match has ended. Publish to a new match.", match.video().next()};
}

void sealing::register_metrics() {
  closing::register_metrics();
  tracks_filled_in();
  twin_takeovers();
  for (const char* cause : {"encoder_restarted", "encoder_switched", "new_init", "numbers_skipped",
                            "long_segment", "timestamps_jumped"}) {
    discontinuities(cause);
  }
}

void sealing::seal(const match_metadata& match, video_head head, const segment_facts& segment,
                   std::function<void()> on_sealed) {
  if (match.video().has_open()) {
    close_short(match);
    return;
  }
  if (match.loaded_through() < match.video().previous().feed_seq()) {
    return;  // the video head has come ahead of the events that it shows
  }
  init_formats formats;
  for (const std::string& hash : new_inits(head, segment.tracks)) {
    const shared_bytes init = bytes_of({hash});
    if (!init) {
      return;
    }
    formats[hash] = media::read_format(*init);
  }
  const std::uint64_t feed_seq = prefix_for(match, segment.place.time_ms);
  const bool closed = feed_seq < match.loaded_through();
  if (!closed && match.loaded_through() < events_at_conflict().value_or(match.stored_through())) {
    return;
  }
  std::optional<unchanged> no_new_events;
  if (!closed && !events_at_conflict()) {
    no_new_events = {key_of(record::event_head, match.id()), match.events_at()};
  }
  advance_keys(head, context().services.content_keys);
  head.set_twin_takeovers(head.twin_takeovers() +
                          (segment.place.break_cause == encoder::twin_took_over ? 1 : 0));
  auto on_held = [this, number = head.next(), cause = segment.place.break_cause, tracks = segment.tracks,
                  on_sealed = std::move(on_sealed)] {
    if (!cause.empty()) {
      report_discontinuity(match_name(), number, cause);
    }
    report_filled_in(match_name(), number, tracks);
    if (on_sealed) {
      on_sealed();
    }
  };
  auto write = [this, &match, head = std::move(head), segment, formats, no_new_events,
                on_held = std::move(on_held), from = match.video_at()](const event_applier::result& applied) {
    if (match.video_at() != from) {
      return;
    }
    if (!applied.valid) {
      answer({500, "This release cannot read the match's stored state. Run the release that wrote it."});
      return;
    }
    transaction work = seal_next(
        match, head,
        {segment, cluster_time_ms(), signature(), formats, context().services.delivery(match.video().info())},
        applied);
    if (no_new_events) {
      work.conditions.push_back(*no_new_events);
    }
    commit(match.id(), std::move(work), sealed(201, head.next()), on_held);
  };
  compute(context().video_worker,
          event_applier::for_seal(match, context().checkpoints.nearest(match, feed_seq), feed_seq),
          then(std::move(write)));
}

}  // namespace touchline::origin
