#include "rehearsal/checker/track_digests.h"

#include <algorithm>
#include <functional>

#include "media/fmp4.h"
#include "media/hevc/slices.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "rehearsal/checker/feed_log.h"
#include "util/bytes.h"

namespace touchline::rehearsal {
namespace {

/// The play and the guard, in H.264. In HEVC they are one slice.
constexpr int base_slices = 2;

/// By the second byte of its first unit, which in HEVC is the layer and sub-layer. None of the units that
/// x264 puts first has that value there.
bool is_hevc(std::string_view sample) {
  return sample.size() > 5 && sample[5] == 1;
}

std::uint32_t place_of(std::string_view slice, bool hevc) {
  media::h264::bit_reader in(slice);
  return hevc ? in.skip(18).skip_codes(1).bits(24) : in.skip(8).ue();
}

void read_picture(std::string_view sample, bool first, spliced_video& video) {
  int slices = 0;
  for (const std::string_view nal : slices_in(sample)) {
    if (++slices <= (is_hevc(sample) ? 1 : base_slices)) {
      video.base_digest = digest_of(nal, video.base_digest);
    } else if (first) {
      video.key_frame.push_back({place_of(nal, is_hevc(sample)), digest_of(nal)});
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

std::vector<std::string_view> slices_in(std::string_view sample) {
  std::vector<std::string_view> units = media::h264::split_sample(sample);
  const auto is_slice = is_hevc(sample) ? media::hevc::is_slice : media::h264::is_slice;
  std::erase_if(units, std::not_fn(is_slice));
  return units;
}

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
