#include "transcoder/fragment_writer.h"

#include <algorithm>
#include <utility>

namespace touchline::ingest {
namespace {

/// For the `btrt` box. A segment may also spend the encoder's buffer, which holds one second, and Apple's
/// players allow it a quarter over the stated peak.
void state_rates(AVStream& stream, std::int64_t mean, std::int64_t segment_us) {
  auto* rates = reinterpret_cast<AVCPBProperties*>(
      av_stream_new_side_data(&stream, AV_PKT_DATA_CPB_PROPERTIES, sizeof(AVCPBProperties)));
  av::check(rates == nullptr ? AVERROR(ENOMEM) : 0, "describe a track");
  const std::int64_t most = mean + av_rescale(mean, AV_TIME_BASE, segment_us);
  *rates = {.max_bitrate = std::max(mean, most * 4 / 5), .avg_bitrate = mean, .buffer_size = mean};
}

}  // namespace

fragment_writer::fragment_writer(std::span<const av::codec> encoders, std::int64_t segment_us)
    : tracks_(encoders.size()) {
  AVFormatContext* context = nullptr;
  av::check(avformat_alloc_output_context2(&context, nullptr, "mp4", nullptr), "make a muxer");
  context_.reset(context);
  for (const av::codec& encoder : encoders) {
    AVStream* stream = avformat_new_stream(context, nullptr);
    av::check(avcodec_parameters_from_context(stream->codecpar, encoder.get()), "describe a track");
    stream->time_base = tracks_[stream->index].time_base = encoder->time_base;
    stream->avg_frame_rate = encoder->framerate;
    if (encoder->codec_type == AVMEDIA_TYPE_VIDEO) {
      state_rates(*stream, encoder->bit_rate, segment_us);
    }
    if (encoder->codec_id == AV_CODEC_ID_HEVC) {
      stream->codecpar->codec_tag = MKTAG('h', 'v', 'c', '1');  // Apple's players take no other
    }
  }
  // Sound can start after 0, and keeps its timestamps. So the init is the same whenever the encoder started.
  // E-AC-3 is described by its first frame, so the init then waits for that.
  const bool waits =
      std::ranges::any_of(encoders, [](const av::codec& each) { return each->codec_id == AV_CODEC_ID_EAC3; });
  av::dictionary options;
  options.set("use_editlist", "0");
  options.set("movflags", std::string("frag_custom+frag_discont+empty_moov+default_base_moof") +
                              (waits ? "+delay_moov" : ""));
  context->avoid_negative_ts = AVFMT_AVOID_NEG_TS_MAKE_NON_NEGATIVE;
  open_buffer();
  av::check(avformat_write_header(context, options.get()), "start the output");
  init_ = take_buffer();
}

void fragment_writer::open_buffer() {
  av::check(avio_open_dyn_buf(&context_->pb), "make a buffer");
  context_->pb->seekable = 0;
}

std::string fragment_writer::take_buffer() {
  std::uint8_t* bytes = nullptr;
  const int size = avio_close_dyn_buf(std::exchange(context_->pb, nullptr), &bytes);
  std::string copy(bytes, bytes + size);
  av_free(bytes);
  return copy;
}

void fragment_writer::add(std::size_t track, av::packet packet) {
  packet->stream_index = static_cast<int>(track);
  tracks_[track].end = packet->pts + packet->duration;
  tracks_[track].packets.push_back(std::move(packet));
}

bool fragment_writer::reaches(std::int64_t time, AVRational time_base) const {
  return std::ranges::all_of(tracks_, [&](const track& each) {
    return av_compare_ts(each.end, each.time_base, time, time_base) >= 0;
  });
}

std::string fragment_writer::cut(std::int64_t time, AVRational time_base) {
  open_buffer();
  for (track& each : tracks_) {
    for (; !each.packets.empty() &&
           av_compare_ts(each.packets.front()->pts, each.time_base, time, time_base) < 0;
         each.packets.pop_front()) {
      AVPacket* packet = each.packets.front().get();
      av_packet_rescale_ts(packet, each.time_base, context_->streams[packet->stream_index]->time_base);
      av::check(av_write_frame(context_.get(), packet), "write a frame");
    }
  }
  if (init_.empty()) {
    av::check(av_write_frame(context_.get(), nullptr), "describe the tracks");
    init_ = take_buffer();
    open_buffer();
  }
  av::check(av_write_frame(context_.get(), nullptr), "end a fragment");
  return take_buffer();
}

}  // namespace touchline::ingest
