#include "media/slate.h"

#include <algorithm>
#include <functional>

#include "media/cenc/encrypted_input.h"
#include "media/codecs.h"
#include "media/h264/avc_track.h"
#include "media/h264/slate_picture.h"
#include "media/h264/slices.h"
#include "media/hevc/slate_picture.h"
#include "media/multiplex.h"
#include "media/segment_template.h"
#include "media/silence.h"
#include "media/track_details.h"
#include "media/unsupported.h"
#include "media/video_track.h"
#include "model/tracks.h"

namespace touchline::media {
namespace {

using sample_writer = std::function<void(std::string_view sample, std::string& out)>;

/// Parameter sets in a sample replace those that came before, as they do for a decoder.
sample_writer slate_writer(std::string_view init) {
  if (const located_track track = locate_video_track(init); track.codec == video_codec::hevc) {
    return hevc::slate_writer(track.configuration);
  }
  return [known = h264::parameter_sets_in(init)](std::string_view sample, std::string& out) mutable {
    std::vector<std::string_view> units = h264::split_sample(sample);
    units.insert(units.end(), known.begin(), known.end());
    const auto sps = std::ranges::find(units, h264::nal_type::sps, h264::type_of);
    const auto pps = std::ranges::find(units, h264::nal_type::pps, h264::type_of);
    require(sps != units.end() && pps != units.end(), "neither it nor its init has an SPS and a PPS");
    known = {*sps, *pps};
    h264::append_slate_picture(out, sample,
                               {h264::read_sps(*sps, h264::accepted::for_headers),
                                h264::read_pps(*pps, h264::accepted::for_headers)});
  };
}

sample_writer silence_writer(std::string_view init) {
  using namespace std::string_view_literals;
  // A centre, two pairs and a low-frequency channel, with no spectral data (ISO 14496-3, 4.4.2.1).
  constexpr std::string_view surround_frame =
      "\x01\x40\x20\x01\x05\x00\x80\x14\x02\x00\x11\x50\x08\x01\x40\x20\x03\x0a\x01\x00\x38"sv;
  const init_info described = read_init(init).value_or(init_info{});
  model::track track = track_details(init);
  track.set_codecs(described.codecs);
  const std::string_view frame =
      aac_channels(init, described.timescale) == 6 ? surround_frame : silent_frame(track.channels());
  require(model::codec_family(track) == "aac" && !frame.empty(),
          "its sound is not AAC in mono, stereo or 5.1");
  return [frame](std::string_view /*sample*/, std::string& out) { out += frame; };
}

}  // namespace

std::string slate_of(std::string_view init, std::string_view segment) {
  const std::vector<separate_init> tracks = split_init(init);
  require(cenc::schemes_of(init).empty(), "its encoder has encrypted it");
  require(!tracks.empty(), "it is not fragmented MP4");
  // Samples that the init does not describe would pass as they are.
  const init_info described = read_init(init).value_or(init_info{});
  for (const track_samples& each : read_fragments(segment).tracks) {
    require(std::ranges::count(described.track_ids, each.track_id) > 0, "it has a track that its init lacks");
  }
  std::string slate(segment);
  for (const separate_init& track : tracks) {
    const sample_writer write = track.video ? slate_writer(track.bytes) : silence_writer(track.bytes);
    const segment_template rewritten(slate, track.id_in_multiplex,
                                     [&write](std::string_view sample, std::string& out) {
                                       write(sample, out);
                                       return false;
                                     });
    slate.clear();
    for (const shared_bytes& piece : rewritten.fill({})) {
      slate += *piece;
    }
  }
  return slate;
}

}  // namespace touchline::media
