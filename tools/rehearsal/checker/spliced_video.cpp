#include "rehearsal/checker/spliced_video.h"

#include "media/fmp4.h"
#include "media/h264/slices.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "rehearsal/checker/feed_log.h"
#include "util/bytes.h"

namespace touchline::rehearsal {
namespace {

/// The play and the guard.
constexpr int base_slices = 2;

void read_picture(std::string_view sample, bool first, spliced_video& video) {
  int slices = 0;
  for (const std::string_view nal : media::h264::split_sample(sample)) {
    if (!media::h264::is_slice(nal)) {
      continue;
    }
    if (++slices <= base_slices) {
      video.base_digest = digest_of(nal, video.base_digest);
    } else if (first) {
      video.key_frame.push_back({media::h264::bit_reader(nal.substr(1)).ue(), digest_of(nal)});
    } else {
      video.later_digest = digest_of(nal, video.later_digest);
    }
  }
}

}  // namespace

std::optional<spliced_video> read_spliced(std::string_view segment) {
  const std::vector<media::track_samples> tracks = media::read_fragments(segment).tracks;
  if (tracks.size() != 1) {
    return std::nullopt;
  }
  spliced_video video{.base_digest = util::stable_hash(tracks[0].presentation_time, tracks[0].duration)};
  try {
    bool first = true;
    for (const std::string_view sample : media::samples_of(segment, tracks[0].track_id)) {
      read_picture(sample, std::exchange(first, false), video);
    }
  } catch (const media::unsupported&) {
    return std::nullopt;
  }
  return video;
}

}  // namespace touchline::rehearsal
