// Subtitles, whatever format they came in. Every format is read into cues, whose text is WebVTT's, and
// viewers' files are written from those.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "model/match.pb.h"
#include "util/types.h"

namespace touchline::media {

constexpr std::size_t max_subtitle_tracks = 16;
constexpr std::size_t max_cue_bytes = 1024;
constexpr std::size_t max_cues_a_file = 10'000;
/// Over 30,000 years.
constexpr millis max_cue_time_ms = millis{1} << 50;

struct time_span {
  millis start_ms = 0;
  millis end_ms = max_cue_time_ms;
};

struct cue_list {
  std::vector<model::cue> cues;
  std::set<std::string> left_out;  // what the file has and cues cannot, in our own words

  /// The cue is valid UTF-8, and nothing in it can end it or start another. One that would never show is not
  /// added. Throws `unsupported` past a limit.
  void add(time_span when, std::string_view text, std::string_view settings = {});
};

void shift(model::cue& cue, millis by_ms);
/// HLS's timestamps wrap round after 26.5 hours. This moves the cue by whole turns, to be nearest that time.
void unwrap(model::cue& cue, millis near_ms);

}  // namespace touchline::media
