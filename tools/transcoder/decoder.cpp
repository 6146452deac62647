#include "transcoder/decoder.h"

#include <fmt/format.h>

#include <stdexcept>

namespace touchline::ingest {
namespace {

/// A second or two of sound, which is more than a fault of the line costs.
constexpr int max_fruitless_packets = 50;

}  // namespace

void decoder::add(const source_packet& packet) {
  if (packet.format != format_) {
    flush();
    format_ = packet.format;
    open(*format_->codec);
  }
  if (av_packet_get_side_data(packet.data.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr) != nullptr) {
    throw std::runtime_error("the input is encrypted. Give its key with --input-option decryption_key=HEX");
  }
  if (packet.data->size > 0 || packet.data->side_data_elems > 0) {  // an empty one would end the stream
    decode(packet.data.get());
  }
  if (packet.track != picture_track && ++fruitless_packets_ == max_fruitless_packets) {
    note_undecodable();
  }
}

/// Its codec may be unknown, or it may be something else in disguise, as Dolby E is in SMPTE 302M.
void decoder::note_undecodable() {
  left_out_.add(fmt::format("sound that cannot be decoded ({})", avcodec_get_name(format_->codec->codec_id)));
}

void decoder::flush() {
  decode(nullptr);
  codec_.reset();
}

void decoder::open(const AVCodecParameters& parameters) {
  const AVCodec* kind = avcodec_find_decoder(parameters.codec_id);
  av::codec codec(avcodec_alloc_context3(kind));
  av::check(avcodec_parameters_to_context(codec.get(), &parameters), "describe a stream");
  codec->pkt_timebase = av::microseconds;
  codec->thread_count = threads_;
  const int result = kind == nullptr ? AVERROR_DECODER_NOT_FOUND : avcodec_open2(codec.get(), kind, nullptr);
  if (result >= 0) {
    codec_ = std::move(codec);
  } else if (parameters.codec_type == AVMEDIA_TYPE_VIDEO) {
    av::check(result, fmt::format("decode {}", avcodec_get_name(parameters.codec_id)));
  } else {
    note_undecodable();
  }
}

void decoder::decode(const AVPacket* packet) {
  if (!codec_) {
    return;
  }
  avcodec_send_packet(codec_.get(), packet);  // the library logs what is wrong with one
  const av::frame frame(av_frame_alloc());
  while (avcodec_receive_frame(codec_.get(), frame.get()) >= 0) {
    const std::int64_t stamp_us =
        frame->pts != AV_NOPTS_VALUE ? frame->best_effort_timestamp : frame->pkt_dts;
    frame->pts = stamp_us != AV_NOPTS_VALUE ? stamp_us : next_us_;
    next_us_ =
        frame->pts + (frame->sample_rate > 0 ? av_rescale(frame->nb_samples, AV_TIME_BASE, frame->sample_rate)
                                             : frame->pkt_duration);
    fruitless_packets_ = 0;
    on_frame_(*frame, *format_);
  }
}

}  // namespace touchline::ingest
