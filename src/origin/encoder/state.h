// An encoder such as ffmpeg uploads files under names of its own, never reads an answer and never repeats a
// request. Its uploads may reach different origins, late, twice or out of order, mixed with those of a
// backup. This folder sorts them out, as plain functions of `encoder_state` and the time:
//
//   identity    which encoder a file came from
//   listings    what the encoders' own playlists say
//   description what each track is, and whether viewers get it
//   inits       which initialisation segment a segment was made with
//   part_files  which files are only parts of a segment that comes again whole
//   runs        which track it is of, and from which start of its encoder
//   anchor      when its first frame was filmed
//   ladder      which runs are tracks of one encoder
//   staging     which segments are kept, and which run viewers get
//   twins       which encoders are in step, so that either's segment will do
//   playout     which segment is sealed next, and when
//   tracks      what each track plays in that seal
//   parts       when a segment is sealed before all of it has come
//   subtitle_sources, subtitles
//               which track a file of subtitles is of, and which cues go into each seal
//
// This header has what they share.
#pragma once

#include <algorithm>
#include <optional>
#include <ranges>
#include <string_view>
#include <vector>

#include "media/fmp4.h"
#include "model/tracks.h"
#include "origin/encoder.pb.h"

namespace touchline::origin::encoder {

/// How long a missing upload is waited for. It covers a proxy that tries three origins for a second each.
constexpr millis reorder_window_ms = 3000;
/// How far an upload may stray from when it is due, and still be on time.
constexpr millis jitter_ms = 500;
/// How far apart one encoder's tracks may start.
constexpr millis track_wait_ms = 1500;
/// How long an encoder that sends in order may be silent, and still deliver the rest of a segment.
constexpr millis max_stall_ms = 30'000;
constexpr millis max_segment_ms = 6000;
/// The most that a source delivers at once in its ordinary course, as one that is itself HLS does.
constexpr millis max_burst_ms = 10'000;
/// Of one encoder.
constexpr int max_tracks = 16;
constexpr std::size_t max_path_bytes = 256;

/// Null if there is none.
template <class List, class Predicate>
auto find_in(List& list, const Predicate& wanted) -> decltype(&*list.begin()) {
  const auto found = std::find_if(list.begin(), list.end(), wanted);
  return found == list.end() ? nullptr : &*found;
}

template <class List, class Predicate>
void erase_from(List& list, const Predicate& unwanted) {
  list.erase(std::remove_if(list.begin(), list.end(), unwanted), list.end());
}

template <class List>
void keep_last(List& list, int count) {
  list.erase(list.begin(), list.begin() + std::max(list.size() - count, 0));
}

/// Erases the entries of the lowest rank, until `count` are left.
template <class List, class Rank>
void keep_best(List& list, int count, const Rank& rank) {
  while (list.size() > count) {
    list.erase(std::ranges::min_element(list, {}, rank));
  }
}

const encoder_run* find_run(const encoder_state& state, std::uint32_t id);
encoder_run* find_run(encoder_state& state, std::uint32_t id);

/// With its last '/', or empty.
std::string_view folder_of(std::string_view path);

/// What a run knows the segment by.
inline const std::string& identity_of(const staged_segment& segment) {
  return segment.first_part_hash().empty() ? segment.hash() : segment.first_part_hash();
}

inline bool is_multiplex(const encoder_run& run) {
  return !run.init().members().empty();
}

/// Its encoder has a folder to itself, and sends one segment's files at a time, each until it is answered. So
/// when its files arrive says nothing of what belongs together, or of what is lost.
inline bool is_in_order(const encoder_run& run) {
  return run.newest().in_order();
}

/// Nothing if the segment cannot have been made with this init.
std::optional<media::segment_timing> timing_of(const staged_segment& segment, const encoder_init& init);
std::optional<media_span> span_of(const staged_segment& segment, const encoder_init& init);

inline millis duration_ms(const media_span& span) {
  return span.end_ms() - span.start_ms();
}

/// The segment's delay on its way here, plus a constant for its run.
inline millis transit_ms(const media_span& span) {
  return span.arrived_ms() - span.end_ms();
}

inline const media_span& newest_span(const encoder_run& run) {
  return *run.spans().rbegin();
}

/// The last few, which show how the run is doing now.
inline auto recent_spans(const encoder_run& run) {
  return std::ranges::subrange(run.spans().end() - std::min(run.spans_size(), 3), run.spans().end());
}

/// Until a run's second segment, nobody knows.
inline bool may_resend_init(const encoder_run& run) {
  return !run.ended() && (run.resends_init() || run.spans_size() == 1);
}

struct queued_segment {
  const staged_segment* segment = nullptr;
  media_span span;
};

/// In media order.
std::vector<queued_segment> staged_in(const encoder_state& state, const encoder_run& run);

/// Whether a run with this init can set a ladder's pace. Sound can only in a match that has no pictures.
bool can_lead(const encoder_state& state, const encoder_init& init);

/// Whether `later` starts where `earlier` ends.
bool adjoins(const media_span& earlier, const media_span& later);

/// Whether each was heard after the other began.
bool ran_together(const encoder_run& a, const encoder_run& b);

/// How often its segments are due.
millis period_ms(const encoder_run& run);
/// How long after its newest segment the next is overdue. Those that came in a burst take longer to play.
millis due_after_ms(const encoder_run& run);
/// After that it has missed a segment, and the next one too.
millis max_silence_ms(const encoder_run& run);
/// It has ended, or has been silent for that long.
bool has_stopped(const encoder_run& run, millis now_ms);

}  // namespace touchline::origin::encoder
