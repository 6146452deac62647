// Any bytes can be read as an initialisation segment followed by a media segment, and nothing in them can
// break out of a playlist's attributes.
#include <algorithm>
#include <cctype>

#include "harness.h"
#include "media/container.h"
#include "media/dash_manifest.h"
#include "media/sample_kind.h"
#include "media/track_details.h"

void fuzz_one(std::string_view input) {
  namespace media = touchline::media;
  const media::init_info init = media::read_init(input).value_or(media::init_info{1, 90000});
  require(init.timescale != 0);
  require(std::ranges::all_of(init.codecs, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '-' || letter == ',';
  }));
  media::identify(input);
  media::kind_of_samples(input);
  touchline::model::track details = media::track_details(input);
  require(media::as_alternative(std::string(input)).size() == input.size());
  const auto is_quotable = [](const std::string& text) {
    return text.find_first_of("\"\r\n") == std::string::npos;
  };
  for (const auto& [uri, listed] : media::read_playlist(input).renditions) {
    require(is_quotable(listed.track.name()) &&
            std::ranges::all_of(listed.track.characteristics(), is_quotable));
  }
  for (const auto& [listed, files, id] :
       media::read_manifest(input).value_or(std::vector<media::dash_representation>())) {
    require(is_quotable(listed.track.name()));
  }
  if (const auto timing = media::read_segment(input, init)) {
    require(timing->duration > 0 && timing->duration_ms >= 0 && timing->duration_ms <= 3'600'000);
    media::add_measures(details, *timing, init.timescale);
  }
}
