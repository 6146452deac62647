#include "transcoder/picture_filter.h"

extern "C" {
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
#include <libavutil/pixdesc.h>
}

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>

#include "media/colour.h"

namespace touchline::ingest {
namespace {

/// A container may count either frames or fields.
constexpr double max_interlaced_frame_rate = 31;

bool is_rgb(const picture_format& format) {
  return (av_pix_fmt_desc_get(static_cast<AVPixelFormat>(format.pixel_format))->flags &
          (AV_PIX_FMT_FLAG_RGB | AV_PIX_FMT_FLAG_PAL)) != 0;
}

std::string_view matrix_of(const picture_format& format) {
  const char* tag = av_color_space_name(static_cast<AVColorSpace>(format.matrix));
  return is_rgb(format)
             ? "bt709"
             : media::matrix_of(tag != nullptr ? tag : "", format.height * (format.fields ? 2 : 1));
}

model::video_range dynamic_range_of(const AVFrame& picture) {
  if (picture.color_trc == AVCOL_TRC_SMPTE2084) {
    return model::pq_range;
  }
  return picture.color_trc == AVCOL_TRC_ARIB_STD_B67 ? model::hlg_range : model::sdr_range;
}

/// What is done once, for all rungs.
std::string common_filters(const picture_format& format) {
  return fmt::format(
      "{}bwdif=mode=send_frame:deint=interlaced,{}{}", format.fields ? "weave=first_field=top," : "",
      format.turned.filters(),
      format.dynamic_range == model::sdr_range
          ? media::matrix_filters(matrix_of(format), "bt709")
          : "crop=2*trunc(iw/2):2*trunc(ih/2),scale=in_color_matrix=bt2020:out_color_matrix=bt2020:"
            "out_range=tv,format=yuv420p10");
}

/// What is done once for the rungs of one dynamic range. A conversion is costly, so it is made at the size of
/// the highest of them. The label keeps each rung's own filter from converting anything.
std::string colour_filters(model::video_range from, model::video_range to, int height) {
  return fmt::format(
      "{}setparams=range=tv:colorspace=bt709:field_mode=prog",
      from == to ? ""
                 : fmt::format("scale=w='min(iw,{})':h='min(ih,{})',{},", pixels::width_for_height(height),
                               height, media::range_filters(from, to)));
}

pixels::base_encoding ordinary_encoding(const source_info& source, int height, model::video_range range) {
  const double scale =
      std::min(static_cast<double>(height) / source.height, (height * 16.0 / 9) / source.width);
  const auto even = [](double length, double limit) {
    return std::max(std::min(std::lround(length / 2), std::lround(std::floor(limit / 2))), 1L) * 2;
  };
  // A shape within 2% of the frame's fills it, so that rounding leaves no black line.
  return {.filter = fmt::format("scale=w='if(lt(dar,0.98*{0}/{1}),2*ceil({1}*dar/2),{0})':"
                                "h='if(gt(dar,1.02*{0}/{1}),2*ceil({0}/dar/2),{1})':out_color_matrix=bt709:"
                                "out_range=tv,setsar=1,format={2},pad={0}:{1}:(ow-iw)/2:(oh-ih)/2:black",
                                even(source.width * scale, source.width),
                                even(source.height * scale, source.height),
                                range == model::sdr_range ? "yuv420p" : "yuv420p10"),
          // Each thread and each B-frame would delay the picture by a frame. Headers are repeated for the
          // reason in base_encoding.cpp.
          .options = {{"c", "libx264"},
                      {"preset", "veryfast"},
                      {"x264-params",
                       fmt::format("threads={}:bframes=0:scenecut=0:repeat-headers=1", height > 720 ? 4 : 2)},
                      {"colorspace", "bt709"},
                      {"color_primaries", "bt709"},
                      {"color_trc", "bt709"},
                      {"color_range", "tv"}}};
}

pixels::base_encoding encoding_of(const ladder& plan, const rung& which) {
  const pixels::framing play = plan.uncropped ? pixels::framing::fit : pixels::framing::fill;
  const pixels::hevc_format format = pixels::usual_hevc_format(plan.range_of(which));
  if (plan.pixels) {
    return which.hevc ? pixels::hevc_base_encoding_for(which.height, format, play)
                      : pixels::base_encoding_for(which.height, play);
  }
  pixels::base_encoding ordinary = ordinary_encoding(plan.source, which.height, plan.range_of(which));
  if (which.hevc) {
    ordinary.options = pixels::hevc_options(format);
  }
  return ordinary;
}

}  // namespace

picture_format picture_format::of(const AVFrame& picture, const stream_format& stream, orientation turned) {
  const AVRational aspect = stream.aspect.num > 0 ? stream.aspect : picture.sample_aspect_ratio;
  const bool known = aspect.num > 0 && aspect.den > 0;
  return {.width = picture.width,
          .height = picture.height,
          .pixel_format = picture.format,
          .aspect_across = known ? aspect.num : 1,
          .aspect_down = known ? aspect.den : 1,
          .matrix = picture.colorspace,
          .range = picture.color_range,
          // HEVC codes each field as a picture of its own, and its decoder flags only those as interlaced.
          .fields = stream.codec->codec_id == AV_CODEC_ID_HEVC && picture.interlaced_frame != 0,
          .turned = turned,
          .dynamic_range = dynamic_range_of(picture)};
}

void picture_format::describe(source_info& source) const {
  const double aspect = static_cast<double>(aspect_across) / aspect_down;
  const int columns = width / 2 * 2;
  const int lines = fields ? height * 2 : height / 2 * 2;
  source.width = turned.transposed ? lines / aspect : columns * aspect;
  source.height = turned.transposed ? columns : lines;
  source.range = dynamic_range;
  source.rate.seconds *= fields && source.rate.value() > max_interlaced_frame_rate ? 2 : 1;
}

std::vector<pixels::base_encoding> encodings_of(const ladder& plan) {
  std::vector<pixels::base_encoding> all;
  std::ranges::transform(plan.rungs, std::back_inserter(all), std::bind_front(encoding_of, plan));
  for (const rung& each : plan.rungs) {
    if (plan.bases_of(each) > 1) {
      all.push_back(pixels::clean_encoding_for(each.height));
    }
  }
  return all;
}

picture_filter::picture_filter(const picture_format& format, const ladder& plan)
    : format_(format), graph_(avfilter_graph_alloc()) {
  struct group {
    int height = 0;
    int count = 0;
    std::string outputs;
  };
  const std::vector<pixels::base_encoding> encodings = encodings_of(plan);
  std::map<model::video_range, group> by_range;
  std::string branches;
  for (std::size_t index = 0; index < encodings.size(); ++index) {
    const rung& which = plan.rungs[index % plan.rungs.size()];
    group& alike = by_range[plan.range_of(which)];
    alike = {std::max(alike.height, which.height), alike.count + 1,
             fmt::format("{}[rung{}]", alike.outputs, index)};
    branches += fmt::format(";[rung{0}]{1},buffersink@rung{0}", index, encodings[index].filter);
  }
  std::string text = fmt::format(
      "sws_flags=bicubic;buffer@source=video_size={}x{}:pix_fmt={}:time_base=1/1000000:pixel_aspect={}/"
      "{},{},split={}",
      format.width, format.height, format.pixel_format, format.aspect_across, format.aspect_down,
      common_filters(format), by_range.size());
  for (const auto& [range, alike] : by_range) {
    text += fmt::format("[{}]", model::video_range_Name(range));
    branches +=
        fmt::format(";[{}]{},split={}{}", model::video_range_Name(range),
                    colour_filters(format.dynamic_range, range, alike.height), alike.count, alike.outputs);
  }
  AVFilterInOut* inputs = nullptr;  // both stay empty
  AVFilterInOut* outputs = nullptr;
  av::check(avfilter_graph_parse2(graph_.get(), (text + branches).c_str(), &inputs, &outputs),
            "filter this picture");
  av::check(avfilter_graph_config(graph_.get(), nullptr), "filter this picture");
  source_ = avfilter_graph_get_filter(graph_.get(), "buffer@source");
  for (std::size_t index = 0; index < encodings.size(); ++index) {
    sinks_.push_back(
        avfilter_graph_get_filter(graph_.get(), fmt::format("buffersink@rung{}", index).c_str()));
  }
}

void picture_filter::add(AVFrame* picture) {
  if (picture != nullptr) {
    picture->sample_aspect_ratio = {format_.aspect_across, format_.aspect_down};
  }
  if (picture != nullptr && format_.fields) {
    const bool is_top = picture->top_field_first != 0;
    if (is_top == top_field_us_.has_value()) {
      return;  // its partner was lost, and it would swap the fields of every later frame
    }
    picture->pts = top_field_us_.value_or(picture->pts);
    top_field_us_ = is_top ? std::optional(picture->pts) : std::nullopt;
  }
  av::check(av_buffersrc_add_frame(source_, picture), "filter a picture");
}

rung_frames picture_filter::take() {
  rung_frames frames;
  for (AVFilterContext* sink : sinks_) {
    av::frame& frame = frames.emplace_back(av_frame_alloc());
    const int result = av_buffersink_get_frame(sink, frame.get());
    if (result == AVERROR(EAGAIN) || result == AVERROR_EOF) {
      return {};
    }
    av::check(result, "filter a picture");
    frame->pts = av_rescale_q(frame->pts, av_buffersink_get_time_base(sink), av::microseconds);
  }
  return frames;
}

}  // namespace touchline::ingest
