#include "transcoder/muxer.h"

extern "C" {
#include <libavutil/avstring.h>
}

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <stdexcept>

#include "ingest/sound_buffer.h"

namespace touchline::ingest {
namespace {

/// x264 would otherwise hold back about a dozen frames.
constexpr const char* no_lookahead = ":rc-lookahead=0:sync-lookahead=0:mbtree=0";
/// Not a file's protocol, so that the HLS muxer renames nothing. No URL in it is opened.
constexpr std::string_view folder = "pipe:/";

av::codec make_encoder(const std::string& name) {
  const AVCodec* kind = avcodec_find_encoder_by_name(name.c_str());
  av::check(kind == nullptr ? AVERROR_ENCODER_NOT_FOUND : 0, "encode with " + name);
  return av::codec(avcodec_alloc_context3(kind));
}

/// Closes it.
std::string take_bytes(AVIOContext* memory) {
  std::uint8_t* bytes = nullptr;
  const int size = avio_close_dyn_buf(memory, &bytes);
  std::string copy(bytes, bytes + size);
  av_free(bytes);
  return copy;
}

/// For a multiplex's `btrt` boxes. A segment may also spend the encoder's buffer, which holds one second, and
/// Apple's players allow it a quarter over the stated peak. The HLS muxer ignores this, and adds a tenth to
/// the mean in its master playlist.
void state_rates(AVStream& stream, const rung& which, const ladder& plan) {
  auto* rates = reinterpret_cast<AVCPBProperties*>(
      av_stream_new_side_data(&stream, AV_PKT_DATA_CPB_PROPERTIES, sizeof(AVCPBProperties)));
  av::check(rates == nullptr ? AVERROR(ENOMEM) : 0, "describe a track");
  const std::int64_t mean = std::int64_t{which.kbit_s} * 1000;
  const std::int64_t most = mean + av_rescale(mean, AV_TIME_BASE, plan.start_us(1));
  *rates = {.max_bitrate = std::max(mean, most * 4 / 5), .avg_bitrate = mean, .buffer_size = mean};
}

std::string variants_of(const ladder& plan) {
  std::vector<std::string> variants;
  variants.reserve(plan.rungs.size() + plan.languages.size());
  for (std::size_t index = 0; index < plan.rungs.size(); ++index) {
    variants.push_back(
        fmt::format("v:{0},name:v{0}{1}", index, plan.languages.empty() ? "" : ",agroup:commentary"));
  }
  for (std::size_t index = 0; index < plan.languages.size(); ++index) {
    const std::string& language = plan.languages[index];
    variants.push_back(fmt::format("a:{0},name:a{0},agroup:commentary{1}{2}", index,
                                   language.empty() ? "" : ",language:" + language,
                                   index == 0 ? ",default:yes" : ""));
  }
  return absl::StrJoin(variants, " ");
}

}  // namespace

muxer::muxer(ladder plan, const rung_frames& first, std::function<void(hls_file)> on_file)
    : plan_(std::move(plan)), on_file_(std::move(on_file)) {
  AVFormatContext* context = nullptr;
  av::check(avformat_alloc_output_context2(&context, nullptr, plan_.in_parts() ? "mp4" : "hls",
                                           fmt::format("{}%v.m3u8", folder).c_str()),
            "make a muxer");
  context_.reset(context);
  context_->max_interleave_delta = 0;
  for (std::size_t index = 0; index < first.size(); ++index) {
    add_rung(plan_.rungs[index], *first[index]);
  }
  for (std::size_t index = 0; index < plan_.languages.size(); ++index) {
    add_commentary();
  }
  av::dictionary options;
  plan_.in_parts() ? set_up_multiplex(options) : set_up_files(options);
  av::check(avformat_write_header(context, options.get()), "start the output");
}

void muxer::add_rung(const rung& which, const AVFrame& first) {
  av::codec encoder;
  av::dictionary options;
  for (const auto& [name, value] : encoding_of(plan_, which).options) {
    if (name == "c") {
      encoder = make_encoder(value);
    } else {
      options.set(name, plan_.in_parts() && name == "x264-params" ? value + no_lookahead : value);
    }
  }
  encoder->width = first.width;
  encoder->height = first.height;
  encoder->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder->sample_aspect_ratio = {1, 1};
  av_reduce(&encoder->framerate.num, &encoder->framerate.den, plan_.rate.frames, plan_.rate.seconds, INT_MAX);
  encoder->time_base = av_inv_q(encoder->framerate);
  encoder->gop_size = static_cast<int>(plan_.segment_frames);
  encoder->bit_rate = encoder->rc_max_rate = encoder->rc_buffer_size = which.kbit_s * 1000;
  add_track(std::move(encoder), options);
  state_rates(*context_->streams[context_->nb_streams - 1], which, plan_);
}

void muxer::add_commentary() {
  av::codec encoder = make_encoder("aac");
  encoder->sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder->sample_rate = sample_rate;
  av_channel_layout_default(&encoder->ch_layout, 2);
  encoder->time_base = {1, sample_rate};
  encoder->bit_rate = commentary_kbit_s * 1000;
  av::dictionary options;
  options.set("aac_coder", "fast");
  add_track(std::move(encoder), options);
}

void muxer::add_track(av::codec encoder, av::dictionary& options) {
  encoder->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  av::check(avcodec_open2(encoder.get(), nullptr, options.get()), "start an encoder");
  AVStream* stream = avformat_new_stream(context_.get(), nullptr);
  av::check(avcodec_parameters_from_context(stream->codecpar, encoder.get()), "describe a track");
  stream->time_base = encoder->time_base;
  stream->avg_frame_rate = encoder->framerate;
  encoders_.push_back(std::move(encoder));
}

void muxer::set_up_files(av::dictionary& options) {
  options.set("hls_time", fmt::format("{}us", plan_.start_us(1)));
  options.set("hls_segment_type", "fmp4");
  options.set("master_pl_name", "master.m3u8");
  // The muxer fills in %v there only if there are several tracks.
  options.set("hls_fmp4_init_filename", encoders_.size() > 1 ? "%v_init.mp4" : "v0_init.mp4");
  options.set("hls_segment_filename", fmt::format("{}%v_%d.m4s", folder));
  options.set("var_stream_map", variants_of(plan_));
  context_->opaque = this;
  context_->io_open = [](AVFormatContext* context, AVIOContext** file, const char* url, int, AVDictionary**) {
    const int result = avio_open_dyn_buf(file);
    static_cast<muxer*>(context->opaque)->open_files_[*file] = av_basename(url);
    return result;
  };
  context_->io_close2 = [](AVFormatContext* context, AVIOContext* file) {
    return static_cast<muxer*>(context->opaque)->close_file(file);
  };
}

int muxer::close_file(AVIOContext* file) {
  on_file_({.name = std::move(open_files_.extract(file).mapped()), .bytes = take_bytes(file)});
  return 0;
}

void muxer::set_up_multiplex(av::dictionary& options) {
  options.set("movflags", "frag_keyframe+empty_moov+delay_moov+default_base_moof+skip_trailer");
  options.set("use_editlist", "0");
  // A microsecond short, so that rounding never adds a frame.
  options.set("frag_duration",
              std::to_string((plan_.part_frames * plan_.rate.seconds * 1'000'000 / plan_.rate.frames) - 1));
  av::check(avio_open_dyn_buf(&context_->pb), "start the output");
  context_->pb->seekable = 0;
  cutter_.emplace(plan_, on_file_);
}

void muxer::cut_multiplex() {
  if (std::uint8_t* bytes = nullptr; cutter_ && avio_get_dyn_buf(context_->pb, &bytes) > 0) {
    cutter_->add(take_bytes(std::exchange(context_->pb, nullptr)));
    av::check(avio_open_dyn_buf(&context_->pb), "continue the output");
    context_->pb->seekable = 0;
  }
}

void muxer::add(std::size_t track, const AVFrame* frame) {
  AVCodecContext* encoder = encoders_[track].get();
  av::check(avcodec_send_frame(encoder, frame), "encode a frame");
  const av::packet packet(av_packet_alloc());
  for (int result = 0; (result = avcodec_receive_packet(encoder, packet.get())) != AVERROR(EAGAIN) &&
                       result != AVERROR_EOF;) {
    av::check(result, "encode a frame");
    packet->stream_index = static_cast<int>(track);
    packet->duration = encoder->codec_type == AVMEDIA_TYPE_VIDEO ? 1 : packet->duration;
    av_packet_rescale_ts(packet.get(), encoder->time_base, context_->streams[track]->time_base);
    av::check(av_interleaved_write_frame(context_.get(), packet.get()), "write a frame");
    cut_multiplex();
  }
}

void muxer::finish() {
  for (std::size_t track = 0; track < encoders_.size(); ++track) {
    add(track, nullptr);
  }
  av::check(av_write_trailer(context_.get()), "end the output");
  cut_multiplex();
  if (cutter_) {
    cutter_->add({});
  }
}

}  // namespace touchline::ingest
