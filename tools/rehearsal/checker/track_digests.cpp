#include "rehearsal/checker/track_digests.h"

#include <algorithm>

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

/// Throws media::unsupported.
std::uint64_t read_timing(std::string_view segment, std::uint32_t track_id) {
  const std::vector<media::track_samples> tracks = media::read_fragments(segment).tracks;
  const auto found = std::ranges::find(tracks, track_id, &media::track_samples::track_id);
  media::require(found != tracks.end(), "it lacks the track");
  return util::stable_hash(found->presentation_time, util::stable_hash(found->samples, found->duration));
}

}  // namespace

std::uint64_t digest_of_timing(std::string_view segment, std::uint32_t track_id) {
  try {
    return read_timing(segment, track_id);
  } catch (const media::unsupported&) {
    return 0;
  }
}

std::optional<spliced_video> read_spliced(std::string_view segment, std::uint32_t track_id) {
  try {
    spliced_video video{.base_digest = read_timing(segment, track_id)};
    bool first = true;
    for (const std::string_view sample : media::samples_of(segment, track_id)) {
      read_picture(sample, std::exchange(first, false), video);
    }
    return video;
  } catch (const media::unsupported&) {
    return std::nullopt;
  }
}

std::uint64_t digest_of_slice_data(std::string_view segment, const media::h264::parameter_sets& stream,
                                   std::uint32_t track_id) {
  try {
    std::uint64_t digest = read_timing(segment, track_id);
    for (const std::string_view sample : media::samples_of(segment, track_id)) {
      int slices = 0;
      for (const std::string_view nal : media::h264::split_sample(sample)) {
        if (media::h264::is_slice(nal) && ++slices <= base_slices) {
          digest = digest_of(nal.substr(media::h264::slice_header_bytes(nal, {&stream, 1})), digest);
        }
      }
    }
    return digest;
  } catch (const media::unsupported&) {
    return 0;
  }
}

std::uint64_t digest_of_sound(std::string_view segment, std::uint32_t track_id) {
  try {
    std::uint64_t digest = read_timing(segment, track_id);
    for (const std::string_view sample : media::samples_of(segment, track_id)) {
      digest = digest_of(sample, digest);
    }
    return digest;
  } catch (const media::unsupported&) {
    return 0;
  }
}

}  // namespace touchline::rehearsal
