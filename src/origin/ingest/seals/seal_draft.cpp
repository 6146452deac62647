#include "origin/ingest/seals/seal_draft.h"

#include <limits>

#include <algorithm>
#include <stdexcept>

#include "ads/breaks.h"
#include "ads/pod.h"
#include "feed/follower.h"
#include "manifest/periods.h"
#include "manifest/targets.h"
#include "media/track_details.h"
#include "model/bit_rates.h"
#include "model/replay.h"
#include "model/timeline.h"
#include "model/tracks.h"
#include "origin/encoder/listings.h"
#include "origin/encoder/subtitles.h"
#include "origin/ingest/seals/cueing.h"
#include "origin/ingest/seals/showing.h"
#include "origin/ingest/seals/succession.h"
#include "origin/keys/encoder_key_tags.h"
#include "origin/metadata/fingerprints.h"
#include "origin/metadata/stretch_times.h"
#include "overlay/match/goal_marks.h"
#include "overlay/match/timed_figures.h"

namespace touchline::origin {
namespace {

/// A little longer than the sites keep a segment, so that they never ask for one that is gone.
constexpr millis kept_ms = feed::retention_ms + 10'000;
constexpr segment_number max_kept_seals = 4096;

/// An encoder's own times wander and step, as the origins learn its delay, and anyone's jump at an outage.
/// Players place segments and parts by their dates, and lose video if those are off the media. So dates keep
/// to the media until a discontinuity.
millis date_offset_ms(const video_head& head, const model::seal& sealed) {
  const previous_segment& previous = head.previous();
  const bool broke = sealed.source_discontinuities() != previous.source_discontinuities();
  if (head.next() == 0 || (broke && sealed.bridged_discontinuities() == previous.bridged_discontinuities())) {
    return 0;
  }
  if (!broke && head.encoders().sealed_run() == 0) {
    return previous.date_offset_ms();  // its publisher states its times
  }
  return previous.time_ms() + previous.date_offset_ms() + previous.duration_ms() - sealed.time_ms();
}

model::period period_of(const model::seal& sealed, const previous_segment& previous) {
  if (!previous.has_period()) {
    return manifest::first_period(sealed);
  }
  return model::discontinuities(sealed) ==
                 previous.source_discontinuities() - previous.bridged_discontinuities()
             ? previous.period()
             : manifest::period_after(previous.period(), static_cast<millis>(previous.media_end_ms()),
                                      sealed);
}

/// Of a numbered segment, nothing is known of those before it, so it is not called independent.
model::track sole_track_of(const video_head& head, const media::segment_timing& timing) {
  model::track track;
  if (head.encoders().tracks_size() == 1) {
    track = head.encoders().tracks(0).track();
    if (track.media().init_hash() != head.init().hash()) {  // numbered segments have taken over
      track.clear_without_bands();
    }
    track.clear_media();
  }
  media::add_measures(track, timing, head.init().timescale());
  return track;
}

bool keeps_parts_out_of_playlists(const encoder_state& state) {
  const encoder_run* run = encoder::find_run(state, state.sealed_run());
  return run != nullptr && run->newest().whole_playlists();
}

model::seal make_seal(const video_head& head, const seal_facts& facts, const event_applier::result& applied) {
  const segment_position& place = facts.segment.place;
  model::seal sealed;
  sealed.set_match(head.info().id());
  sealed.set_number(head.next());
  sealed.set_time_ms(place.time_ms);
  sealed.set_feed_seq(applied.feed_seq);
  sealed.set_figures(applied.figures);
  sealed.set_base_hash(facts.segment.hash);
  *sealed.mutable_further_bases() =
      head.has_open() ? head.open().further_bases() : facts.segment.further_bases;
  sealed.set_init_hash(head.init().hash());
  sealed.set_sealed_ms(facts.now_ms);
  sealed.set_duration_ms(
      static_cast<std::uint32_t>(place.timing ? place.timing->duration_ms : segment_period_ms));
  sealed.set_timescale(place.timing ? head.init().timescale() : 1000);
  sealed.set_duration_ticks(place.timing ? place.timing->duration : sealed.duration_ms());
  sealed.set_media_time(place.timing ? place.timing->presentation_time
                                     : static_cast<std::uint64_t>(place.time_ms));
  *sealed.mutable_rates() = model::with_segment(head.previous().rates(), head.previous().peak_bits_per_s(),
                                                model::bits_per_s(facts.segment.bytes, sealed.duration_ms()));
  sealed.set_peak_bits_per_s(std::max(head.previous().peak_bits_per_s(), sealed.rates().latest()));
  sealed.set_target_duration_s(
      head.previous().target_duration_s() != 0
          ? head.previous().target_duration_s()
          : manifest::choose_target_duration_s(head.info().choices(), sealed.duration_ms(),
                                               place.timing.has_value(), place.stated_target_s));
  sealed.mutable_tracks()->Assign(facts.segment.tracks.begin(), facts.segment.tracks.end());
  if (sealed.tracks().empty() && place.timing) {
    *sealed.mutable_sole_track() = sole_track_of(head, *place.timing);
  }
  *sealed.mutable_sponsors() =
      head.has_open() ? head.open().sponsors() : head.info().choices().sponsor_records();
  if (const model::ad_break& pause =
          head.has_open() ? head.open().ad_break() : head.info().choices().advertising().latest_break();
      ads::covers(pause, sealed.number())) {
    *sealed.mutable_ad_break() = pause;
  }
  if (head.has_open() ? head.open().has_looks() : head.info().choices().has_looks()) {
    *sealed.mutable_looks() = head.has_open() ? head.open().looks() : head.info().choices().looks();
  }
  sealed.mutable_parts()->Add(facts.segment.parts.begin(), facts.segment.parts.end());
  sealed.set_planned_parts(facts.segment.planned_parts);
  sealed.set_closed_short(facts.segment.closed_short);
  sealed.set_part_target_ms(head.previous().part_target_ms() != 0 || facts.segment.opens || !place.timing ||
                                    keeps_parts_out_of_playlists(head.encoders())
                                ? head.previous().part_target_ms()
                                : manifest::choose_part_target_ms(sealed));
  sealed.set_caption_channels(head.previous().caption_channels() | place.caption_channels);
  if (head.has_keys()) {
    *sealed.mutable_keys() = head.keys();
  } else {
    add_encoder_key_tags(sealed, head);
  }
  return sealed;
}

previous_segment as_previous(const video_head& head, const model::seal& sealed,
                             const segment_position& place) {
  previous_segment previous;
  previous.set_time_ms(sealed.time_ms());
  previous.set_date_offset_ms(sealed.date_offset_ms());
  *previous.mutable_period() = sealed.period();
  previous.set_media_end_ms(manifest::media_end_ms(sealed));
  previous.set_part_target_ms(sealed.part_target_ms());
  previous.set_caption_channels(sealed.caption_channels());
  previous.set_feed_seq(sealed.feed_seq());
  previous.set_banners(overlay::banner_queue(sealed.figures()));
  previous.set_base_hash(sealed.base_hash());
  previous.set_init_hash(head.init().hash());
  previous.set_duration_ms(sealed.duration_ms());
  previous.set_source_discontinuities(sealed.source_discontinuities());
  previous.set_bridged_discontinuities(sealed.bridged_discontinuities());
  previous.set_peak_bits_per_s(sealed.peak_bits_per_s());
  *previous.mutable_rates() = sealed.rates();
  previous.set_target_duration_s(sealed.target_duration_s());
  if (place.timing) {
    previous.set_decode_start(place.timing->decode_time);
    previous.set_decode_end(place.timing->decode_time + place.timing->duration);
  }
  return previous;
}

/// Age is the media that has followed, so neither a stall nor a wrong clock erases anything.
segment_number first_within(millis age_ms, const match_metadata& match, const model::seal& newest) {
  segment_number first = newest.number();
  for (millis behind_ms = 0; first > match.video().first() && newest.number() - first + 1 < max_kept_seals;
       --first) {
    const auto stored = match.seal(first - 1);
    behind_ms += stored ? stored->sealed().duration_ms() : 0;
    if (behind_ms > age_ms) {
      break;
    }
  }
  return first;
}

/// A page waits for the archive, but only for as long again: a full disk costs rewinding, and not live video.
segment_number first_kept(const match_metadata& match, const model::seal& newest) {
  const segment_number usual = first_within(kept_ms, match, newest);
  const segment_number archived = match.video().archive().next();
  if (!model::has_archive(match.video().info()) || archived >= usual) {
    return usual;
  }
  const segment_number oldest = first_within(2 * kept_ms, match, newest);
  return std::max(archived, oldest - (oldest % feed::page_segments));
}

/// A replay keeps its last seal, which says what tracks it has.
segment_number first_after_retirement(const video_head& head) {
  return head.next() - (model::has_archive(head.info()) && head.next() > 0 ? 1 : 0);
}

void expire_segments(const match_metadata& match, const model::seal& newest, video_head& head,
                     transaction& work) {
  head.mutable_open_segment_page()->append(segment_fingerprint(newest.base_hash(), newest.time_ms()));
  if (head.next() % segments_a_page == 0) {
    work.puts.emplace_back(
        key_of(record::segment_fingerprints, match.id(), newest.number() / segments_a_page),
        head.open_segment_page());
    head.clear_open_segment_page();
  }
  if (const segment_number first = first_kept(match, newest); first > head.first()) {
    work.erases.push_back(range_of(record::seal, match.id(), head.first(), first));
    head.set_first(first);
  }
}

void expire_events(const match_metadata& match, const event_applier::result& applied, video_head& head,
                   transaction& work) {
  if (applied.event_pages.empty()) {
    return;
  }
  for (const std::string& page : applied.event_pages) {
    work.puts.emplace_back(
        key_of(record::event_fingerprints, match.id(), head.fingerprinted_events() / events_a_page), page);
    head.set_fingerprinted_events(head.fingerprinted_events() + events_a_page);
  }
  const batch& boundary = match.batch_with(head.fingerprinted_events());
  const std::uint64_t dropped =
      boundary.last == head.fingerprinted_events() ? boundary.last : boundary.first - 1;
  if (dropped > head.dropped_events()) {
    work.erases.push_back(range_of(record::batch, match.id(), head.dropped_events() + 1, dropped + 1));
    head.set_dropped_events(dropped);
  }
}

}  // namespace

transaction seal_next(const match_metadata& match, video_head head, const seal_facts& facts,
                      const event_applier::result& applied) {
  follow_cues(match, facts, head);
  stored_seal stored;
  stored.set_sealed_by(facts.signature);
  model::seal& sealed = *stored.mutable_sealed() = make_seal(head, facts, applied);
  match_timeline timeline = put_on_timeline(sealed, head, facts.segment.place, facts.formats);
  sealed.set_date_offset_ms(date_offset_ms(head, sealed));
  *sealed.mutable_period() = period_of(sealed, head.previous());
  if (!head.has_open()) {  // the first part fixes what a segment shows
    sealed.set_figures(overlay::timed_figures(applied.figures, sealed.time_ms(), head.previous().banners(),
                                              head.previous().feed_seq()));
    overlay::add_goal_marks(sealed, applied.snapshot, head.previous().banners(), [&](segment_number number) {
      const auto kept = match.seal(number);
      return kept ? &kept->sealed() : nullptr;
    });
  }
  fix_showing(match, facts, head, sealed);
  if (!facts.segment.opens && head.encoders().has_subtitles()) {
    const bool carries_on = sealed.source_discontinuities() == head.previous().source_discontinuities();
    encoder::add_subtitles(*head.mutable_encoders(), sealed, carries_on ? head.previous().duration_ms() : 0);
  }

  transaction work;
  head.set_snapshot(applied.snapshot);
  if (!manifest::parts_fit_target(sealed)) {
    encoder::add_left_out(*head.mutable_encoders(), {"parts longer than the match's first"});
  }
  if (facts.segment.opens) {
    *head.mutable_open() = sealed;
    head.mutable_previous()->set_feed_seq(sealed.feed_seq());
  } else {
    head.clear_open();
    head.set_next(sealed.number() + 1);
    time_stretches(head,
                   std::exchange(*head.mutable_previous(), as_previous(head, sealed, facts.segment.place)));
    if (model::has_archive(head.info())) {
      sealed.set_played_ms(head.previous().played_ms());
      sealed.set_first_archived(head.archive().first());
    }
    work.puts.emplace_back(key_of(record::seal, match.id(), sealed.number()), stored.SerializeAsString());
    expire_segments(match, sealed, head, work);
  }
  *head.mutable_previous()->mutable_timeline() = std::move(timeline);
  expire_events(match, applied, head, work);
  return replace_head(match, head, std::move(work));
}

transaction close_segment(const match_metadata& match, video_head head, const seal_facts& facts) {
  const event_applier::result shown{.valid = true,
                                    .feed_seq = head.open().feed_seq(),
                                    .snapshot = head.snapshot(),
                                    .figures = head.open().figures()};
  return seal_next(match, std::move(head), facts, shown);
}

transaction replace_head(const match_metadata& match, const video_head& head, transaction along_with) {
  check_succession(match, head, along_with);
  const std::string key = key_of(record::video_head, match.id());
  along_with.conditions.push_back({key, match.video_at()});
  along_with.puts.emplace_back(key, head.SerializeAsString());
  return along_with;
}

bool is_retired(const video_head& head) {
  return head.retired() && head.first() == first_after_retirement(head);  // a79dc75 kept the last segment
}

transaction retire(const match_metadata& match, video_head head) {
  if (match.video().info().ended_ms() == 0) {
    throw std::logic_error("a match that has not ended cannot be retired");
  }
  head.set_retired(true);
  head.set_first(first_after_retirement(head));
  head.set_dropped_events(match.stored_through());
  for (int index = 0; index < head.info().choices().advertising().creatives_size(); ++index) {
    ads::withdraw(*head.mutable_info()->mutable_choices()->mutable_advertising(), index);
  }
  head.clear_snapshot();
  head.clear_encoders();
  head.mutable_init()->clear_hash();
  event_head events;
  events.set_stored_through(match.stored_through());

  // Writing the event head too makes a batch that is on its way lose its race.
  const std::string events_key = key_of(record::event_head, match.id());
  transaction work = replace_head(match, head);
  work.conditions.push_back({events_key, match.events_at()});
  work.puts.emplace_back(events_key, events.SerializeAsString());
  work.erases.push_back(range_of(record::seal, match.id(), 0, head.first()));
  for (const record kind : {record::batch, record::event_fingerprints, record::event_summaries}) {
    work.erases.push_back(range_of(kind, match.id(), 0, std::numeric_limits<std::uint64_t>::max()));
  }
  return work;
}

}  // namespace touchline::origin
