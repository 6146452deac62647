#include "transcoder/muxer.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/sound_buffer.h"
#include "ingest/track_files.h"
#include "media/filler.h"
#include "pixels/further_bases.h"

namespace touchline::ingest {
namespace {

/// x264 would otherwise hold back about a dozen frames.
constexpr const char* no_lookahead = ":rc-lookahead=0:sync-lookahead=0:mbtree=0";

av::codec make_encoder(const std::string& name) {
  const AVCodec* kind = avcodec_find_encoder_by_name(name.c_str());
  av::check(kind == nullptr ? AVERROR_ENCODER_NOT_FOUND : 0, "encode with " + name);
  return av::codec(avcodec_alloc_context3(kind));
}

void mark(hls_file& file, bool has_filler, std::size_t muted_tracks) {
  if (!file.bytes.empty() && (has_filler || muted_tracks > 0)) {
    file.bytes = media::marked_as_filler(file.bytes, has_filler, static_cast<int>(muted_tracks));
  }
}

}  // namespace

muxer::muxer(ladder plan, const rung_frames& first, file_callback on_file)
    : plan_(std::move(plan)), on_file_(std::move(on_file)) {
  const std::vector<pixels::base_encoding> encodings = encodings_of(plan_);
  const std::size_t rungs = plan_.rungs.size();
  for (std::size_t index = 0; index < rungs; ++index) {
    add_rung(plan_.rungs[index], encodings[index], *first[index]);
  }
  for (std::size_t index = 0; index < plan_.commentaries.size(); ++index) {
    add_commentary(plan_.is_surround(index));
  }
  const std::size_t usual = encoders_.size();
  for (std::size_t index = rungs; index < encodings.size(); ++index) {
    add_rung(plan_.rungs[index - rungs], encodings[index], *first[index]);
  }
  add_writers(std::span(encoders_).first(usual), writers_);
  add_writers(std::span(encoders_).subspan(usual), clean_writers_);
}

void muxer::add_writers(std::span<const av::codec> encoders, std::deque<fragment_writer>& to) const {
  const std::size_t tracks_a_file = plan_.in_parts() ? encoders.size() : 1;
  for (std::size_t track = 0; track < encoders.size(); track += tracks_a_file) {
    to.emplace_back(encoders.subspan(track, tracks_a_file), plan_.time_us(plan_.segment_frames));
  }
}

void muxer::add_rung(const rung& which, const pixels::base_encoding& encoding, const AVFrame& first) {
  av::codec encoder;
  av::dictionary options;
  for (const auto& [name, value] : encoding.options) {
    if (name == "c") {
      encoder = make_encoder(value);
    } else {
      options.set(name, plan_.is_low_latency() && name == "x264-params" ? value + no_lookahead : value);
    }
  }
  encoder->width = first.width;
  encoder->height = first.height;
  encoder->pix_fmt = static_cast<AVPixelFormat>(first.format);
  encoder->sample_aspect_ratio = {1, 1};
  av_reduce(&encoder->framerate.num, &encoder->framerate.den, plan_.rate.frames, plan_.rate.seconds, INT_MAX);
  encoder->time_base = av_inv_q(encoder->framerate);
  encoder->gop_size = static_cast<int>(2 * plan_.segment_frames);  // so only is_key_frame() makes one
  options.set("forced-idr", "1");
  encoder->bit_rate = encoder->rc_max_rate = encoder->rc_buffer_size = which.kbit_s * 1000;
  add_track(std::move(encoder), options);
}

void muxer::add_commentary(bool surround) {
  av::codec encoder = make_encoder(surround ? "eac3" : "aac");
  encoder->sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder->sample_rate = sample_rate;
  av_channel_layout_from_mask(&encoder->ch_layout, surround ? AV_CH_LAYOUT_5POINT1 : AV_CH_LAYOUT_STEREO);
  encoder->time_base = {1, sample_rate};
  encoder->bit_rate = (surround ? surround_kbit_s : commentary_kbit_s) * std::int64_t{1000};
  av::dictionary options;
  options.set("aac_coder", "fast");
  add_track(std::move(encoder), options);
}

void muxer::add_track(av::codec encoder, av::dictionary& options) {
  encoder->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  av::check(avcodec_open2(encoder.get(), nullptr, options.get()), "start an encoder");
  encoders_.push_back(std::move(encoder));
}

void muxer::begin_segment(const segment_plan& next) {
  unsent_.push_back(next);
}

void muxer::extend_name(std::string_view more) {
  if (!plan_.in_parts()) {
    unsent_.back().source_frame += more;
  }
}

bool muxer::is_key_frame(std::int64_t frame) const {
  const segment_plan& segment = unsent_.back();
  const std::int64_t offset = frame - segment.first_frame;
  return offset == 0 || (plan_.in_parts() && segment.parts_stand_alone && offset % plan_.part_frames == 0);
}

std::int64_t muxer::next_cut() const {
  const std::int64_t end_frame = unsent_.front().end_frame();
  return plan_.in_parts() ? std::min(sent_frames_ + plan_.part_frames, end_frame) : end_frame;
}

void muxer::add(std::size_t track, AVFrame* frame) {
  AVCodecContext* encoder = encoders_[track].get();
  const bool is_picture = encoder->codec_type == AVMEDIA_TYPE_VIDEO;
  if (is_picture && frame != nullptr) {
    frame->pict_type = is_key_frame(frame->pts) ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
    frames_ = frame->pts + 1;
  }
  av::check(avcodec_send_frame(encoder, frame), "encode a frame");
  for (;;) {
    av::packet packet(av_packet_alloc());
    const int result = avcodec_receive_packet(encoder, packet.get());
    if (result == AVERROR(EAGAIN) || result == AVERROR_EOF) {
      break;
    }
    av::check(result, "encode a frame");
    packet->duration = is_picture ? 1 : packet->duration;
    write(track, std::move(packet));
  }
  const auto is_ready = [this](const fragment_writer& each) {
    return each.reaches(next_cut(), encoders_.front()->time_base);
  };
  while (!unsent_.empty() && std::ranges::all_of(writers_, is_ready) &&
         std::ranges::all_of(clean_writers_, is_ready)) {
    cut(next_cut(), false);
  }
}

void muxer::write(std::size_t track, av::packet packet) {
  const std::size_t usual = plan_.rungs.size() + plan_.commentaries.size();
  std::deque<fragment_writer>& writers = track < usual ? writers_ : clean_writers_;
  track -= track < usual ? 0 : usual;
  writers[plan_.in_parts() ? 0 : track].add(plan_.in_parts() ? track : 0, std::move(packet));
}

std::string muxer::cut_file(std::size_t file, std::int64_t end_frame) {
  const AVRational time_base = encoders_.front()->time_base;
  std::string bytes = writers_[file].cut(end_frame, time_base);
  if (const std::string clean =
          file < clean_writers_.size() ? clean_writers_[file].cut(end_frame, time_base) : "";
      !clean.empty()) {
    pixels::attach_base(bytes, model::clean_base, clean);
  }
  return bytes;
}

std::set<std::size_t> muxer::take_muted(std::int64_t end_frame) {
  const std::int64_t end = av_rescale_q(end_frame, encoders_.front()->time_base, {1, sample_rate});
  std::set<std::size_t> tracks;
  for (auto& [track, frames] : unsent_muted_) {
    if (std::erase_if(frames, [end](std::int64_t pts) { return pts < end; }) > 0) {
      tracks.insert(track);
    }
  }
  return tracks;
}

void muxer::send_for_each_track(const std::function<hls_file(std::size_t track)>& make) {
  for (std::size_t track = 0; track < writers_.size(); ++track) {
    hls_file file = make(track);
    file.with_next = track + 1 < writers_.size();
    on_file_(std::move(file), nullptr);
  }
}

void muxer::cut(std::int64_t end_frame, bool is_last) {
  const segment_plan& segment = unsent_.front();
  const bool starts = sent_frames_ == segment.first_frame;
  const bool ends = is_last || end_frame == segment.end_frame();
  const bool is_first = sent_frames_ == 0;
  const bool has_filler =
      std::erase_if(unsent_filler_, [end_frame](std::int64_t frame) { return frame < end_frame; }) > 0;
  const std::set<std::size_t> muted = take_muted(end_frame);
  std::vector<hls_file> files;
  for (std::size_t track = 0; track < writers_.size(); ++track) {
    hls_file file{.name = segment_name(plan_, track, segment.index),
                  .bytes = cut_file(track, end_frame),
                  .headers = plan_.in_parts()
                                 ? fmt::format("Touchline-Parts: {}\r\n{}", plan_.parts_in(segment.frames),
                                               plan_.whole_playlists ? "Touchline-Playlists: whole\r\n" : "")
                                 : "",
                  .continues = !starts,
                  .unfinished = !ends};
    mark(file, has_filler && track < plan_.rungs.size(),
         plan_.in_parts() ? muted.size() : muted.count(track));
    if (!file.bytes.empty() || !starts) {  // the last segment can be too short for any sound
      files.push_back(std::move(file));
    }
  }
  if (is_first) {
    send_for_each_track(
        [this](std::size_t track) { return init_file(plan_, track, writers_[track].init()); });
  }
  for (hls_file& file : files) {
    file.with_next = &file != &files.back();
    on_file_(std::move(file), starts ? &segment : nullptr);
  }
  if (is_first && !plan_.in_parts()) {
    send_for_each_track(
        [&](std::size_t track) { return media_playlist(plan_, track, segment.index, false); });
    on_file_(master_playlist(plan_), nullptr);  // it tells the origins that they have every track
  }
  sent_frames_ = end_frame;
  last_sent_index_ = segment.index;
  if (ends) {
    unsent_.pop_front();
  }
}

void muxer::finish() {
  for (std::size_t track = 0; track < encoders_.size(); ++track) {
    add(track, nullptr);
  }
  while (!unsent_.empty()) {
    cut(std::min(next_cut(), frames_), next_cut() >= frames_);
  }
  if (last_sent_index_ >= 0) {
    send_for_each_track(
        [this](std::size_t track) { return media_playlist(plan_, track, last_sent_index_, true); });
  }
}

}  // namespace touchline::ingest
