// Any file of subtitles is refused, or gives cues that come back the same from both forms that viewers get.
#include <array>

#include "harness.h"
#include "media/subtitles/ass.h"
#include "media/subtitles/files.h"
#include "media/subtitles/webvtt.h"
#include "media/unsupported.h"

void fuzz_one(std::string_view input) {
  namespace media = touchline::media;
  media::cue_list list;
  require(media::without_drawings(input, list).size() <= input.size());
  try {
    media::is_subtitle_file(input);
    list = media::read_subtitle_file(input, {.timescale = 1000});
  } catch (const media::unsupported&) {
    return;
  }
  for (const touchline::model::cue& cue : list.cues) {
    if (cue.start_ms() < 0) {
      continue;
    }
    const auto boxed = media::read_subtitle_file(
        media::webvtt_fragment(std::array{cue}, {cue.start_ms(), cue.start_ms() + 1}, 1),
        {.timescale = 1000});
    require(boxed.cues.size() <= 1);
    require(boxed.cues.empty() ||
            (boxed.cues[0].text() == cue.text() && boxed.cues[0].settings() == cue.settings()));
    const auto plain = media::read_webvtt(media::write_webvtt(std::array{cue}));
    require(!plain.left_out.empty() ||
            (plain.cues.size() == 1 && plain.cues[0].SerializeAsString() == cue.SerializeAsString()));
  }
}
