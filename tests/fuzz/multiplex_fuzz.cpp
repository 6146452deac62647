// Any bytes can be taken for a multiplex's init followed by a segment. Each track that comes out is alone in
// its files, has the samples that it had, and takes no more room than the whole.
#include "harness.h"
#include "media/fmp4.h"
#include "media/multiplex.h"
#include "media/segment_template.h"
#include "media/unsupported.h"

namespace {

namespace media = touchline::media;

void check_samples(std::string_view multiplex, std::uint32_t id) {
  std::string separate;
  try {
    separate = media::separate_track(multiplex, id);
  } catch (const media::unsupported&) {
    return;
  }
  const std::vector<std::string_view> samples = media::samples_of(multiplex, id);
  require(separate.empty() ? samples.empty()
                           : media::samples_of(separate, media::separate_track_id) == samples);
  for (const media::track_samples& track : media::read_fragments(separate).tracks) {
    require(track.track_id == media::separate_track_id);
  }
}

}  // namespace

void fuzz_one(std::string_view input) {
  const std::vector<media::separate_init> inits = media::split_init(input);
  require(inits.size() <= media::max_tracks);
  for (const media::separate_init& each : inits) {
    require(each.bytes.size() <= input.size());
    if (const auto info = media::read_init(each.bytes)) {
      require(info->track_ids == std::vector{media::separate_track_id} &&
              (info->kind == touchline::model::video_track) == each.video);
    }
    check_samples(input, each.id_in_multiplex);
  }
}
