// Any bytes can be read as an initialisation segment followed by a media segment, and nothing in them can
// break out of a playlist's CODECS attribute.
#include <algorithm>
#include <cctype>

#include "harness.h"
#include "media/container.h"
#include "media/dash_manifest.h"
#include "media/fmp4.h"

void fuzz_one(std::string_view input) {
  namespace media = touchline::media;
  const media::init_info init = media::read_init(input).value_or(media::init_info{1, 90000});
  require(init.timescale != 0);
  require(std::ranges::all_of(init.codecs, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '-' || letter == ',';
  }));
  media::identify(input);
  media::read_playlist(input);
  media::read_manifest(input);
  if (const auto timing = media::read_segment(input, init)) {
    require(timing->duration > 0 && timing->duration_ms >= 0 && timing->duration_ms <= 3'600'000);
  }
}
