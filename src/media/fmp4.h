// The few facts that sealing and playlists need from fragmented MP4. A base segment may be any bytes at
// all, so these never fail loudly: they say nothing when the bytes are not what they look for.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/match.pb.h"
#include "util/types.h"

namespace touchline::media {

/// Of one file. One with more is taken for damaged.
constexpr std::size_t max_tracks = 32;

/// An initialisation segment, described by its first video track, or else of sound, or else of any kind.
struct init_info {
  std::uint32_t track_id = 0;
  std::uint32_t timescale = 0;  // ticks a second; never 0
  std::uint32_t default_sample_duration = 0;
  std::uint16_t width = 0;
  std::uint16_t height = 0;
  std::string codecs;  // RFC 6381, of every track; empty if any is unknown
  model::track_kind kind = model::audio_track;
  std::vector<std::uint32_t> track_ids;  // of every track
  std::string language;                  // a canonical tag, or empty
};

std::optional<init_info> read_init(std::string_view bytes);

/// Players bridge a hole in the media timeline of up to this, such as a dropped frame, by themselves.
constexpr millis max_hole_ms = 200;

/// Capped, so that sums of times stay in range whatever a segment claims. `timescale` is not 0.
millis to_millis(std::uint64_t ticks, std::uint32_t timescale);

/// A media segment of one or more fragments, in ticks of that track's timescale.
struct segment_timing {
  std::uint64_t decode_time = 0;
  std::uint64_t presentation_time = 0;  // of the first frame: the seal's media_time
  std::uint64_t duration = 0;
  millis duration_ms = 0;
  std::uint64_t samples = 0;
  bool independent = false;  // as in track_samples
};

/// One track's samples in a media segment, as far as they can be read without the initialisation segment.
struct track_samples {
  std::uint32_t track_id = 0;
  std::uint32_t timescale = 0;  // 0 unless a `sidx` box gives it
  std::uint64_t decode_time = 0;
  std::uint64_t presentation_time = 0;
  std::uint64_t duration = 0;         // of the samples that give theirs
  std::uint64_t untimed_samples = 0;  // these have the initialisation segment's default duration
  bool has_delta_frames = false;      // audio has none
  std::uint64_t samples = 0;
  std::uint64_t bytes = 0;  // of the samples whose size the segment gives
  bool starts_with_key_frame = false;
  bool independent = false;  // it does, and shows every other frame after that one, unlike an open GOP
};

struct fragments {
  std::vector<track_samples> tracks;  // empty if the boxes are damaged
  /// From the `mfhd` boxes. An encoder counts its fragments from 1 each time that it starts.
  std::uint32_t first_sequence = 0;
  std::uint32_t last_sequence = 0;
  bool absolute_offsets = false;  // a `tfhd` box has base_data_offset
};

fragments read_fragments(std::string_view bytes);

/// Nothing if the samples last no time, or an hour or more.
std::optional<segment_timing> timing_of(const track_samples& samples, const init_info& init);

/// The timing of the track that `init` describes.
std::optional<segment_timing> read_segment(std::string_view bytes, const init_info& init);

}  // namespace touchline::media
