#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "ads/clips.h"
#include "media/colour.h"
#include "media/h264/avc_track.h"
#include "media/h264/transplant.h"
#include "media/hevc/transplant.h"
#include "media/segment_template.h"
#include "media/track_details.h"
#include "media/unsupported.h"
#include "media/video_track.h"
#include "pixels/base_encoding.h"

namespace touchline::ads {
namespace {

namespace h264 = media::h264;
namespace hevc = media::hevc;
using media::require;
using media::video_codec;

/// Fits an ad into the rendition's frame.
std::string fitting_filter(const media::init_info& rendition, std::string_view pixel_format) {
  return fmt::format(
      "scale=w='2*round(min({0},{1}*dar)/2)':h='2*round(min({1},{0}/dar)/2)':"
      "out_color_matrix=bt709:out_range=tv,setsar=1,format={2},pad={0}:{1}:-1:-1",
      rendition.width, rendition.height, pixel_format);
}

std::uint32_t height_with_bands(const media::init_info& rendition) {
  return static_cast<std::uint32_t>(std::lround(rendition.width * 9.0 / 32)) * 2;
}

struct picture_encoding {
  pixels::base_encoding encoding;
  bool may_cap_rate = true;

  /// To the encoder's own options, where a later one overrides an earlier.
  void add_options(const std::string& more) {
    std::ranges::find_if(encoding.options, [](const auto& each) {
      return each.first.ends_with("-params");
    })->second += ':' + more;
  }
};

picture_encoding h264_encoding(const track_specimen& track, const media::init_info& rendition) {
  const h264::picture_parameters wanted = h264::read_first_stream(track.init).picture;
  picture_encoding made{
      track.takes_bands
          ? pixels::base_encoding_for(height_with_bands(rendition))
          : pixels::base_encoding{fitting_filter(rendition, "yuv420p"),
                                  {{"c", "libx264"}, {"preset", "veryfast"}, {"x264-params", "threads=4"}}}};
  made.add_options(fmt::format("psy=0:cabac={:d}:8x8dct={:d}:constrained-intra={:d}:chroma-qp-offset={}",
                               wanted.cabac, wanted.tools.transform_8x8, wanted.tools.constrained_intra,
                               wanted.tools.chroma_qp_offsets.front()));
  return made;
}

picture_encoding hevc_encoding(const track_specimen& track, const media::init_info& rendition) {
  const auto [sps, pps] = hevc::read_first_stream(track.init);
  const pixels::hevc_format format{sps.tools, pps.tools, sps.colour};
  picture_encoding made{
      track.takes_bands
          ? pixels::hevc_base_encoding_for(height_with_bands(rendition), format)
          : pixels::base_encoding{fmt::format(
                                      "{},pad={}:{}:{}:{}",
                                      fitting_filter(rendition,
                                                     sps.tools.bit_depths[0] == 8 ? "yuv420p" : "yuv420p10"),
                                      sps.width, sps.height, sps.crop[0], sps.crop[2]),
                                  pixels::hevc_options(format)},
      pps.tools.qp_deltas};
  made.add_options("pools=4:temporal-mvp=0");
  return made;
}

/// The ad is decoded under the match's headers. It is then labelled so that the framing converts nothing.
std::string colour_filters(const ad_source& ad, const track_specimen& track) {
  const colour_facts wanted = ad.tools.probe_colour(ad.tools.keep("match", track.init + track.segment));
  const model::video_range range = media::track_details(track.init).range();
  const std::string converted = range == model::sdr_range
                                    ? media::matrix_filters(ad.facts.colour.matrix, wanted.matrix)
                                    : media::matrix_filters(ad.facts.colour.matrix, "bt709") + ',' +
                                          media::range_filters(model::sdr_range, range);
  return fmt::format("{}{},setparams=range=tv:colorspace=bt709", converted,
                     wanted.full_range
                         ? fmt::format(",scale=in_color_matrix=bt709:out_color_matrix=bt709:in_range=tv:"
                                       "out_range=pc,format={}",
                                       range == model::sdr_range ? "yuv420p" : "yuv420p10")
                         : "");
}

template <class Transplant>
void move_samples(const std::string& file, const std::string& host, video_codec codec, clip& made) {
  Transplant move(file, host);
  for (const std::string_view sample : media::samples_of(file, encoded_track_id)) {
    require(media::is_idr_sample(codec, sample) == (made.samples_size() % made.frames_per_slot() == 0),
            "its key frames came out of step");
    made.add_samples(move.next(sample));
  }
}

}  // namespace

void check_picture(const stream_specimen& stream) {
  const std::string& init = stream.track.init;
  if (media::locate_video_track(init).codec == video_codec::h264) {
    h264::check_host(h264::read_first_stream(init));
    return;
  }
  hevc::check_host(hevc::read_first_stream(init));
  // Otherwise the match's first pictures after a break would refer to ones that were not sent.
  const std::vector<std::string_view> samples =
      media::samples_of(stream.track.segment, stream.format.track_id);
  require(!samples.empty() && media::is_idr_sample(video_codec::hevc, samples.front()),
          "its segments do not start with IDR pictures, as they do with x265's open-gop=0");
}

clip encode_picture(const ad_source& ad, const stream_specimen& stream) {
  const track_specimen& track = stream.track;
  const media::init_info rendition = media::read_init(track.init).value_or(media::init_info{});
  const video_codec codec = media::locate_video_track(track.init).codec;
  const std::uint64_t per_slot = stream.samples.samples / ad.slots_per_segment;
  const std::uint64_t frames = ad.slots * per_slot;
  picture_encoding chosen =
      codec == video_codec::h264 ? h264_encoding(track, rendition) : hevc_encoding(track, rendition);
  chosen.add_options(fmt::format("bframes=0:ref=1:weightp=0:scenecut=0:keyint={}", per_slot));
  // The last frame is held to the end of its slot, and a black slot follows.
  chosen.encoding.filter = fmt::format(
      "bwdif=mode=send_frame:deint=interlaced,fps={}/{}:start_time=0,tpad=stop_mode=clone:stop={},"
      "trim=end_frame={},tpad=stop={},setpts=N/FRAME_RATE/TB,{},{}",
      stream.samples.samples * stream.format.timescale, stream.duration(), 2 * per_slot, frames, per_slot,
      colour_filters(ad, track), chosen.encoding.filter);
  const std::uint64_t rate = track.bits_per_s * 4 / 5;
  std::vector<std::string> options = chosen.encoding.arguments();
  options.insert(options.end(), {"-map", "0:V:0", "-b:v", std::to_string(rate)});
  if (chosen.may_cap_rate) {
    options.insert(options.end(), {"-maxrate", std::to_string(rate), "-bufsize", std::to_string(rate / 2)});
  }
  const std::string file = ad.tools.encode(ad.input, std::move(options));

  clip made;
  made.set_frames_per_slot(static_cast<std::uint32_t>(per_slot));
  made.set_hevc(codec == video_codec::hevc);
  made.hevc() ? move_samples<hevc::transplant>(file, track.init, codec, made)
              : move_samples<h264::transplant>(file, track.init, codec, made);
  require(std::cmp_equal(made.samples_size(), frames + per_slot),
          "its picture ends before the file says that it does");
  return made;
}

}  // namespace touchline::ads
