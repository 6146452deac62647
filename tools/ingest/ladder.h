// Chooses what to encode from a source: the rungs, their bit rates, the frame rate and the segment length.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "ingest/source.h"
#include "util/types.h"

namespace touchline::ingest {

struct rung {
  int height = 0;  // of the 16:9 frame that the picture is fitted into
  int kbit_s = 0;  // 0 in a request: the usual rate for that height
  bool hevc = false;

  bool operator==(const rung&) const = default;
};

/// "720", or "720:3000" with the rate in kbit/s, and then perhaps ":hevc". Throws if it is none of those.
rung parse_rung(const std::string& text);

/// "sdr", "hlg" or "pq". Throws if it is none of those.
model::video_range parse_range(const std::string& text);

constexpr int commentary_kbit_s = 128;
constexpr int surround_kbit_s = 384;

struct ladder_options {
  std::vector<rung> rungs;             // empty: the source's size, up to 1080, and two or three below it
  std::vector<std::string> languages;  // of the audio streams in order, in place of the source's own
  double segment_s = 2;
  bool pixels = false;  // the rungs must be able to take bands
  int parts = 1;        // of each segment
  /// Stock players are not to be shown the parts. With five parts, this cut the slowest HD viewers' wait from
  /// 554 ms to about 150 ms. It is off because parts cost the servers 13% more processor time, and limit a
  /// whole ladder's segment to 8 MiB. Turn it on for HD video whose viewers use the player module. See
  /// journal/streamed-segments.md.
  bool whole_playlists = false;
  bool uncropped = true;                    // bands are to hide none of the play
  bool clean_bases = false;                 // each rung is encoded a second time, with no room for bands
  std::optional<model::video_range> range;  // of the HEVC rungs, in place of the source's own
  bool surround = false;                    // the first commentary is also to be in 5.1
};

/// For viewers' playlists: two segments, or one and 4 s if that is less. Many players start three target
/// durations behind. That outlasts a takeover, and is still among the segments that earn a new session
/// impressions.
int target_duration_s(const ladder_options& options);

struct ladder {
  source_info source;
  std::vector<rung> rungs;  // those in H.264 and then those in HEVC, each from the highest
  std::vector<sound_label> commentaries;
  frame_rate rate;
  std::int64_t segment_frames = 0;
  bool pixels = false;
  std::int64_t part_frames = 0;  // of all but a segment's last part; 0 for whole segments
  bool whole_playlists = false;
  bool uncropped = true;
  bool clean_bases = false;
  model::video_range range = model::sdr_range;  // of the HEVC rungs
  bool surround = false;                        // the last commentary is the first again, in 5.1

  [[nodiscard]] model::video_range range_of(const rung& which) const {
    return which.hevc ? range : model::sdr_range;
  }
  [[nodiscard]] bool is_surround(std::size_t commentary) const {
    return surround && commentary + 1 == commentaries.size();
  }
  /// Of the commentaries, with commas between them.
  [[nodiscard]] std::string languages() const;
  [[nodiscard]] int bases_of(const rung& which) const { return clean_bases && !which.hevc ? 2 : 1; }
  [[nodiscard]] bool is_low_latency() const { return in_parts() && !whole_playlists; }
  [[nodiscard]] bool in_parts() const { return part_frames != 0; }
  /// To declare for a segment of this length. One part would make it a whole segment.
  [[nodiscard]] std::int64_t parts_in(std::int64_t frames) const {
    return std::max<std::int64_t>((frames + part_frames - 1) / part_frames, 2);
  }
  /// Where a frame starts on the media timeline.
  [[nodiscard]] std::int64_t time_us(std::int64_t frame) const {
    return frame * rate.seconds * 1'000'000 / rate.frames;
  }
};

/// No rung is larger than the source. Throws if the options do not fit the source.
ladder plan_ladder(const source_info& source, const ladder_options& options);

}  // namespace touchline::ingest
