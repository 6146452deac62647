// The module that decodes H.264, HEVC and sound with libavcodec, for origins and rehearsals to verify
// segments.
extern "C" {
#include <libavcodec/avcodec.h>
}
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <stdexcept>

#include "pixels/modules.h"

namespace touchline::pixels {
namespace {

/// The publisher waits for the result, so frames are decoded in parallel.
constexpr int frame_threads = 3;

template <class Object, void (*Free)(Object**)>
using owned = std::unique_ptr<Object, decltype([](Object* object) { Free(&object); })>;

void check(bool succeeded) {
  if (!succeeded) {
    throw std::runtime_error("libavcodec could not start to decode");
  }
}

/// An empty sample is the end. False after an error.
template <class Take>
bool decode_sample(AVCodecContext& context, std::string_view sample, const Take& take) {
  const owned<AVPacket, av_packet_free> packet(av_packet_alloc());
  const owned<AVFrame, av_frame_free> frame(av_frame_alloc());
  check(packet && frame);
  if (!sample.empty()) {
    check(av_new_packet(packet.get(), static_cast<int>(sample.size())) == 0);
    std::ranges::copy(sample, packet->data);
  }
  int result = avcodec_send_packet(&context, packet.get());
  while (result == 0 && (result = avcodec_receive_frame(&context, frame.get())) == 0) {
    if (frame->decode_error_flags != 0 || (frame->flags & AV_FRAME_FLAG_CORRUPT) != 0) {
      return false;
    }
    take(*frame);
  }
  return result == AVERROR(EAGAIN);
}

template <class Sample>
decoded_picture summarise(const AVFrame& frame, int split, bool first) {
  constexpr int extra_bits = sizeof(Sample) == 1 ? 0 : 2;
  decoded_picture picture{.black_at_split = true};
  for (int plane = 0; plane < 3; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    const auto black = static_cast<Sample>((plane == 0 ? 16 : 128) << extra_bits);
    for (int line = 0; line < frame.height >> shift; ++line) {
      const std::span samples(
          reinterpret_cast<const Sample*>(std::span(frame.data)[plane] +
                                          (std::ptrdiff_t{line} * std::span(frame.linesize)[plane])),
          frame.width >> shift);
      std::uint64_t& hash = line < split >> shift ? picture.above : picture.below;
      hash = XXH3_64bits_withSeed(samples.data(), samples.size_bytes(), hash);
      if (first && plane == 0 && line >= split) {
        std::ranges::transform(samples, std::back_inserter(picture.luma_below),
                               [](Sample each) { return static_cast<char>(each >> extra_bits); });
      }
      if (line + 1 == split >> shift) {
        picture.black_at_split &= std::ranges::count(samples, black) == std::ssize(samples);
      }
    }
  }
  return picture;
}

class session final : public stream_decoder {
 public:
  /// Each thread after the first holds back one picture.
  session(const media::located_track& track, int split, int threads)
      : split_(split),
        context_(avcodec_alloc_context3(avcodec_find_decoder(
            track.codec == media::video_codec::hevc ? AV_CODEC_ID_HEVC : AV_CODEC_ID_H264))) {
    const std::string_view configuration = track.configuration;
    check(context_ != nullptr);
    context_->extradata =
        static_cast<std::uint8_t*>(av_mallocz(configuration.size() + AV_INPUT_BUFFER_PADDING_SIZE));
    check(context_->extradata != nullptr);
    std::ranges::copy(configuration, context_->extradata);
    context_->extradata_size = static_cast<int>(configuration.size());
    context_->err_recognition = AV_EF_EXPLODE;
    context_->apply_cropping = 0;
    context_->thread_count = threads;
    context_->thread_type = FF_THREAD_FRAME;
    check(avcodec_open2(context_.get(), nullptr, nullptr) == 0);
  }

  bool decode(std::span<const std::string_view> samples, std::vector<decoded_picture>& out) override {
    return std::ranges::all_of(samples, [&](std::string_view sample) { return send(sample, out); });
  }

  /// An empty sample is the end. False after an error.
  bool send(std::string_view sample, std::vector<decoded_picture>& out) {
    return decode_sample(*context_, sample, [&](const AVFrame& frame) {
      out.push_back(frame.format == AV_PIX_FMT_YUV420P10
                        ? summarise<std::uint16_t>(frame, split_, out.empty())
                        : summarise<std::uint8_t>(frame, split_, out.empty()));
    });
  }

 private:
  int split_;
  owned<AVCodecContext, avcodec_free_context> context_;
};

class avcodec_decoder final : public decoder {
 public:
  avcodec_decoder() { av_log_set_level(AV_LOG_QUIET); }

  [[nodiscard]] std::vector<decoded_picture> decode(const media::located_track& track,
                                                    std::span<const std::string_view> samples,
                                                    int split) const override {
    session stream(track, split, frame_threads);
    std::vector<decoded_picture> pictures;
    if (stream.decode(samples, pictures)) {
      stream.send({}, pictures);
    }
    return pictures;
  }

  [[nodiscard]] std::unique_ptr<stream_decoder> open(const media::located_track& track,
                                                     int split) const override {
    return std::make_unique<session>(track, split, 1);
  }

  [[nodiscard]] std::vector<float> decode_sound(std::span<const std::string_view> frames, int sample_rate,
                                                int channels) const override {
    const owned<AVCodecContext, avcodec_free_context> context(
        avcodec_alloc_context3(avcodec_find_decoder(channels != 0 ? AV_CODEC_ID_AAC : AV_CODEC_ID_EAC3)));
    check(context != nullptr);
    context->sample_rate = sample_rate;
    av_channel_layout_default(&context->ch_layout, channels);
    context->err_recognition = AV_EF_EXPLODE;
    check(avcodec_open2(context.get(), nullptr, nullptr) == 0 && context->sample_fmt == AV_SAMPLE_FMT_FLTP);
    std::vector<float> levels;
    const auto append = [&levels](const AVFrame& frame) {
      const auto count = static_cast<std::size_t>(frame.nb_samples);
      levels.resize(levels.size() + count);
      std::memcpy(std::span(levels).last(count).data(), frame.data[0], count * sizeof(float));
    };
    for (const std::string_view frame : frames) {
      if (!decode_sample(*context, frame, append)) {
        break;
      }
    }
    return levels;
  }
};

}  // namespace
}  // namespace touchline::pixels

const touchline::pixels::decoder* touchline_decoder() {
  static const touchline::pixels::avcodec_decoder instance;
  return &instance;
}
