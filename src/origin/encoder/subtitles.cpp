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

/// The new cues that start before the segment ends, in order. Times are the source's.
std::vector<model::cue> take_due(subtitle_source& source, media::time_span segment) {
  cue_field& waiting = *source.mutable_waiting();
  std::ranges::for_each(waiting, [&](model::cue& each) { media::unwrap(each, segment.start_ms); });
  std::stable_sort(waiting.begin(), waiting.end(),
                   [](const model::cue& a, const model::cue& b) { return a.start_ms() < b.start_ms(); });
  erase_from(*source.mutable_taken(),
             [&](const model::cue& each) { return each.end_ms() < segment.start_ms - max_burst_ms; });
  keep_last(*source.mutable_taken(), max_showing);
  std::vector<model::cue> due;
  erase_from(waiting, [&](model::cue cue) {
    const bool is_due = cue.start_ms() < segment.end_ms;
    if (is_due && keep_new_part(cue, source.taken())) {
      *source.add_taken() = due.emplace_back(std::move(cue));
    }
    return is_due;
  });
  return due;
}

/// An encoder that starts again may use the same names and times. What it has no video for is from before.
void forget_last_start(const encoder_state& state, subtitle_source& source) {
  source.clear_taken();
  if (const encoder_run* run = find_run(state, state.sealed_run())) {
    erase_from(*source.mutable_waiting(), [end_ms = newest_span(*run).end_ms()](model::cue each) {
      media::unwrap(each, end_ms);
      return each.start_ms() > end_ms + max_burst_ms;
    });
  }
}

/// Moves cues that start before `open_ms`, the earliest time that players have not been told of. Those that
/// follow such cues are late too, by `queued_ms`, until a pause lets them catch up.
void fit_after(millis open_ms, millis queued_ms, bool carries_on, std::vector<model::cue>& cues,
               encoder_state& state) {
  const millis too_old_ms = carries_on ? open_ms - max_stall_ms : open_ms;
  if (std::erase_if(cues, [=](const model::cue& each) { return each.end_ms() <= too_old_ms; }) > 0 &&
      carries_on) {
    add_left_out(state, {"subtitles that are over 30 s behind their video"});
  }
  for (model::cue& each : cues) {
    each.set_start_ms(std::max(each.start_ms(), too_old_ms));
    each.set_end_ms(std::min(each.end_ms(), each.start_ms() + longest_cue_ms));
  }
  const millis late_ms = cues.empty() ? 0 : std::max<millis>(open_ms - cues.front().start_ms(), queued_ms);
  std::ranges::for_each(cues, [late_ms](model::cue& each) { media::shift(each, late_ms); });
}

/// A player of parts would be past a segment's cues before the next seal.
bool is_provisional(const subtitle_source& source, const model::seal& sealed) {
  return !source.in_order() && sealed.part_target_ms() == 0;
}

/// Adds the source's cues that are due to those that are showing.
void show_due(encoder_state& state, subtitle_source& source, const model::seal& sealed, millis previous_ms,
              cue_field& showing) {
  const bool carries_on = previous_ms != 0;
  if (!carries_on && sealed.number() != 0) {
    forget_last_start(state, source);
  }
  const millis start_ms = media::to_millis(sealed.media_time(), sealed.timescale());
  const millis shift_ms = manifest::media_start_ms(sealed) - start_ms;
  const millis own_end_ms =
      source.taken().empty() ? media::max_cue_time_ms : source.taken().rbegin()->end_ms();
  std::vector<model::cue> due = take_due(source, {start_ms, start_ms + sealed.duration_ms()});
  if (due.empty()) {
    return;
  }
  const millis open_ms = start_ms - (is_provisional(source, sealed) ? previous_ms : 0);
  if (carries_on && due.front().start_ms() < open_ms - media::max_hole_ms) {
    source.set_in_order(false);
  }
  const millis queued_ms =
      showing.empty() ? 0
                      : showing.rbegin()->end_ms() - shift_ms - std::max(own_end_ms, due.front().start_ms());
  fit_after(open_ms, std::clamp<millis>(queued_ms, 0, max_segment_ms), carries_on, due, state);
  for (model::cue& cue : due) {
    media::shift(cue, shift_ms);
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
