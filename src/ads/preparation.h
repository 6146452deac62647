// Encodes an uploaded ad for each of a match's tracks, with ffmpeg. It blocks for about as long as the ad
// lasts.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "ads/stitching.h"
#include "model/match.pb.h"

namespace touchline::ads {

/// A file may run over a whole number of slots by this much of one, as "30 s" often does by a frame or two.
constexpr double overrun_slots = 0.15;

constexpr int max_creative_s = 120;

/// One of the match's tracks, as viewers get it before any bands or encryption.
struct track_specimen {
  std::string init;
  std::string init_hash;
  std::string segment;  // of the usual length
  std::uint64_t bits_per_s = 0;
  bool takes_bands = false;
  std::string recent_sound;  // of a further commentary, which may be louder or quieter than the first
};

struct match_specimen {
  std::vector<track_specimen> tracks;  // the first has the picture
  std::string recent_sound;            // an fMP4 file; empty if the match has no sound
};

struct prepared_creative {
  std::uint32_t slots_per_segment = 0;
  double slot_s = 0;
  creative_media media;
  std::vector<model::track_without_ads> passed_over;
};

/// Throws media::unsupported if the file or the match is at fault, and another std::runtime_error if this
/// host is. It gives up once `wanted` returns false.
prepared_creative prepare(std::string_view file, const match_specimen& match,
                          const std::function<bool()>& wanted);

}  // namespace touchline::ads
