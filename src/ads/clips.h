// Encodes an ad's picture or sound for one stream of a match. These functions throw media::unsupported.
#pragma once

#include "ads/ffmpeg.h"
#include "ads/preparation.h"
#include "media/fmp4.h"
#include "media/init_format.h"

namespace touchline::ads {

/// Of the one stream in a file that ffmpeg makes.
constexpr std::uint32_t encoded_track_id = 1;

/// One `trak` of one of the match's tracks.
struct stream_specimen {
  const track_specimen& track;
  media::stream_format format;
  media::track_samples samples;
  std::string own_init;  // with no other `trak`

  [[nodiscard]] double seconds(std::int64_t ticks) const {
    return static_cast<double>(ticks) / format.timescale;
  }
  [[nodiscard]] std::uint64_t duration() const {
    return samples.duration + (samples.untimed_samples * format.default_sample_duration);
  }
  [[nodiscard]] double duration_s() const { return seconds(static_cast<std::int64_t>(duration())); }
};

/// The uploaded file, and the slots that it is to fill.
struct ad_source {
  const ffmpeg& tools;
  std::filesystem::path input;
  file_facts facts;
  std::uint32_t slots = 0;
  std::uint32_t slots_per_segment = 0;
  double slot_s = 0;
};

/// Each throws, with a clause about the stream, if no ad at all can be encoded for it.
void check_picture(const stream_specimen& stream);
void check_sound(const stream_specimen& stream);

clip encode_picture(const ad_source& ad, const stream_specimen& stream);
clip encode_sound(const ad_source& ad, const stream_specimen& stream, double wanted_lufs);

}  // namespace touchline::ads
