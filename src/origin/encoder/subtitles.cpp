#include "origin/encoder/subtitles.h"

#include "manifest/periods.h"
#include "media/subtitles/cues.h"
#include "origin/encoder/listings.h"
#include "origin/encoder/subtitle_sources.h"

namespace touchline::origin::encoder {
namespace {

using cue_field = google::protobuf::RepeatedPtrField<model::cue>;

/// Of one track in one seal.
constexpr int max_showing = 64;
/// TTML lets a cue have no end.
constexpr millis longest_cue_ms = 60'000;
constexpr const char* cues_without_video = "subtitles whose video never came";

bool serves_same_viewers(const model::track& a, const model::track& b) {
  return a.language() == b.language() && (a.role() == model::forced_role) == (b.role() == model::forced_role);
}

/// Players know a track by its index, so a new encoder's sources take over the likest tracks of the last
/// one's.
void assign_tracks(encoder_state& state) {
  auto& tracks = *state.mutable_subtitles()->mutable_tracks();
  std::vector<std::pair<std::string, model::track>> offers;
  for (const subtitle_source& source : state.subtitles().sources()) {
    if (is_live(state, source)) {
      offers.emplace_back(source.path(), describe_subtitles(state, source));
    }
  }
  for (published_subtitles& known : tracks) {
    known.mutable_track()->set_absent(true);
  }
  const auto assign_by = [&](const auto& suits) {
    std::erase_if(offers, [&](const auto& offer) {
      published_subtitles* known = find_in(tracks, [&](const published_subtitles& each) {
        return each.track().absent() && suits(each, offer.first, offer.second);
      });
      if (known != nullptr) {
        known->set_source(offer.first);
        *known->mutable_track() = offer.second;
      }
      return known != nullptr;
    });
  };
  // The master playlist that gives its language may come after its first seals.
  assign_by([](const published_subtitles& known, const std::string& path, const model::track& track) {
    return known.source() == path &&
           (known.track().language().empty() || serves_same_viewers(known.track(), track));
  });
  assign_by([](const published_subtitles& known, const std::string&, const model::track& track) {
    return serves_same_viewers(known.track(), track) && known.track().role() == track.role();
  });
  assign_by([](const published_subtitles& known, const std::string&, const model::track& track) {
    return serves_same_viewers(known.track(), track);
  });
  for (const auto& [path, track] : offers) {
    if (std::cmp_greater_equal(tracks.size(), media::max_subtitle_tracks)) {
      add_left_out(state, {"subtitles beyond 16 tracks"});
      return;
    }
    published_subtitles& added = *tracks.Add();
    added.set_source(path);
    *added.mutable_track() = track;
  }
}

/// A cue is repeated in each file that it lasts into, and by a twin. False if none of it is new.
bool keep_new_part(model::cue& cue, const cue_field& known) {
  for (const model::cue& each : known) {
    if (each.text() == cue.text() && each.settings() == cue.settings() && each.start_ms() <= cue.start_ms()) {
      cue.set_start_ms(std::max(cue.start_ms(), each.end_ms()));
    }
  }
  return cue.start_ms() < cue.end_ms();
}

/// An encoder that starts again may use the same names and times. What it has no video for is from before.
void start_again(encoder_state& state, subtitle_source& source) {
  source.clear_taken();
  source.clear_horizon_ms();
  source.clear_late_by_ms();
  const int before = source.waiting_size();
  if (const encoder_run* run = find_run(state, state.sealed_run())) {
    erase_from(*source.mutable_waiting(),
               [end_ms = newest_span(*run).end_ms() + run->init().shared_start_ms()](model::cue each) {
                 media::unwrap(each, end_ms);
                 return each.start_ms() > end_ms + max_burst_ms;
               });
  }
  if (source.waiting_size() < before) {
    add_left_out(state, {cues_without_video});
  }
}

/// A repeat of what is forgotten would be shown again, so the horizon moves past it.
void forget_old_cues(subtitle_source& source, millis open_ms) {
  cue_field& taken = *source.mutable_taken();
  millis horizon_ms = std::max(open_ms - max_stall_ms,
                               source.has_horizon_ms() ? source.horizon_ms() : -media::max_cue_time_ms);
  while (taken.size() > max_showing) {
    const auto oldest = std::ranges::min_element(taken, {}, &model::cue::end_ms);
    horizon_ms = std::max(horizon_ms, std::min<millis>(oldest->end_ms(), open_ms));
    taken.erase(oldest);
  }
  erase_from(taken, [horizon_ms](const model::cue& each) { return each.end_ms() <= horizon_ms; });
  source.set_horizon_ms(horizon_ms);
}

/// The new cues that start before the segment ends, in order. Times are the source's.
std::vector<model::cue> take_due(encoder_state& state, subtitle_source& source, media::time_span segment,
                                 bool carries_on) {
  cue_field& waiting = *source.mutable_waiting();
  std::ranges::for_each(waiting, [&](model::cue& each) { media::unwrap(each, segment.start_ms); });
  std::stable_sort(waiting.begin(), waiting.end(),
                   [](const model::cue& a, const model::cue& b) { return a.start_ms() < b.start_ms(); });
  std::vector<model::cue> due;
  erase_from(waiting, [&](model::cue cue) {
    if (cue.start_ms() >= segment.end_ms) {
      return false;
    }
    if (carries_on && cue.end_ms() <= source.horizon_ms()) {
      add_left_out(state, {"subtitles that are over 30 s behind their video"});
    }
    cue.set_start_ms(std::max(cue.start_ms(), source.horizon_ms()));
    if (keep_new_part(cue, source.taken())) {
      *source.add_taken() = due.emplace_back(std::move(cue));
    }
    return true;
  });
  return due;
}

/// `open_ms` is the earliest time that players have not been told of. A late cue keeps its distance from the
/// last late one, until a pause lets it catch up.
void queue_late_cue(subtitle_source& source, model::cue& cue, millis open_ms) {
  const millis queued_ms = std::min(source.late_by_ms(), source.late_until_ms() - cue.start_ms());
  source.set_late_by_ms(std::max(open_ms - cue.start_ms(), queued_ms));
  media::shift(cue, source.late_by_ms());
  source.set_late_until_ms(cue.end_ms());
}

/// A player of parts would be past a segment's cues before the next seal.
bool is_provisional(const subtitle_source& source, const model::seal& sealed) {
  return !source.in_order() && sealed.part_target_ms() == 0;
}

/// Adds the source's cues that are due to those that are showing. A cue that is in time is never moved.
void show_due(encoder_state& state, subtitle_source& source, const model::seal& sealed, millis previous_ms,
              cue_field& showing) {
  const encoder_run* run = find_run(state, state.sealed_run());
  const millis start_ms = media::to_millis(sealed.media_time(), sealed.timescale()) +
                          (run == nullptr ? 0 : run->init().shared_start_ms());
  const bool went_back =
      source.has_sealed_until_ms() && start_ms + previous_ms < source.sealed_until_ms() - media::max_hole_ms;
  if (went_back) {
    start_again(state, source);
  }
  // Otherwise viewers have had the time before this segment from another source.
  const bool carries_on =
      previous_ms != 0 || (!went_back && sealed.number() != 0 && source.next_segment() == sealed.number());
  const millis hole_from_ms = previous_ms != 0 ? start_ms : source.sealed_until_ms();
  const millis open_ms = start_ms - (is_provisional(source, sealed) ? previous_ms : 0);
  source.set_next_segment(sealed.number() + 1);
  source.set_sealed_until_ms(start_ms + sealed.duration_ms());
  forget_old_cues(source, open_ms);
  for (model::cue& cue : take_due(state, source, {start_ms, source.sealed_until_ms()}, carries_on)) {
    if (!carries_on || cue.start_ms() >= hole_from_ms) {
      cue.set_start_ms(std::max(cue.start_ms(), start_ms));
    }
    cue.set_end_ms(std::min(cue.end_ms(), cue.start_ms() + longest_cue_ms));
    if (carries_on && cue.start_ms() >= cue.end_ms()) {
      add_left_out(state, {cues_without_video});
    } else if (cue.start_ms() < open_ms) {
      source.set_in_order(source.in_order() && cue.start_ms() >= open_ms - media::max_hole_ms);
      queue_late_cue(source, cue, open_ms);
    }
    media::shift(cue, manifest::media_start_ms(sealed) - start_ms);
    if (keep_new_part(cue, showing)) {
      showing.Add(std::move(cue));
    }
  }
}

}  // namespace

void add_subtitles(encoder_state& state, model::seal& sealed, millis previous_ms) {
  assign_tracks(state);
  const millis start_ms = manifest::media_start_ms(sealed);
  for (published_subtitles& track : *state.mutable_subtitles()->mutable_tracks()) {
    model::subtitles& listed = *sealed.add_subtitles();
    cue_field& showing = *track.mutable_showing();
    erase_from(showing, [start_ms](const model::cue& each) {
      return each.end_ms() <= start_ms || each.start_ms() > start_ms + longest_cue_ms;
    });
    if (!track.track().absent()) {
      subtitle_source& source =
          *find_in(*state.mutable_subtitles()->mutable_sources(),
                   [&track](const subtitle_source& each) { return each.path() == track.source(); });
      show_due(state, source, sealed, previous_ms, showing);
      listed.set_provisional(is_provisional(source, sealed));
    }
    if (showing.size() > max_showing) {
      add_left_out(state, {"subtitles beyond 64 in a segment"});
      keep_last(showing, max_showing);
    }
    *listed.mutable_track() = track.track();
    *listed.mutable_cues() = showing;
  }
}

}  // namespace touchline::origin::encoder
