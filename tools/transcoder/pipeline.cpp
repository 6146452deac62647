#include "transcoder/pipeline.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <stdexcept>

#include "media/emsg.h"
#include "transcoder/demuxer.h"
#include "transcoder/picture_losses.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

/// Covers SRT's own latency and a contribution encoder's, which cannot be seen from here.
constexpr millis default_live_delay_ms = 1000;
/// How long the decoder may hold pictures back, which it does by a frame for each of its threads.
constexpr double max_decoding_s = 0.3;
constexpr double max_decoding_in_parts_s = 0.12;
/// Those that reordering and deinterlacing hold back.
constexpr std::int64_t frames_in_hand = 4;
constexpr std::int64_t max_interleave_us = 1'000'000;
/// Sound that outlasts the picture by no more is only its codec's padding.
constexpr std::int64_t max_padding_us = 200'000;

void log_plan(const ladder& plan) {
  const auto describe = [](std::string* text, const rung& each) {
    *text += fmt::format("{}:{}{}", each.height, each.kbit_s, each.hevc ? ":hevc" : "");
  };
  log::info("encoding", {{"input", fmt::format("{:.0f}x{}", plan.source.width, plan.source.height)},
                         {"live", plan.source.live},
                         {"frames_a_second", fmt::format("{:.4g}", plan.rate.value())},
                         {"rungs", absl::StrJoin(plan.rungs, ",", describe)},
                         {"audio_streams", plan.commentaries.size()},
                         {"languages", plan.languages()},
                         {"parts", plan.in_parts() ? plan.parts_in(plan.segment_frames) : 1},
                         {"pixels", plan.pixels},
                         {"bases", plan.bases_of(plan.rungs.front())}});
}

int decoder_threads(const transcoding_job& job, frame_rate rate) {
  const double frames =
      rate.value() *
      (job.ladder.parts > 1 && !job.ladder.whole_playlists ? max_decoding_in_parts_s : max_decoding_s);
  return std::clamp(static_cast<int>(std::lround(frames)), 1, 16);
}

}  // namespace

pipeline::pipeline(transcoding_job job, std::function<bool()> stopping, std::function<bool()> standing_by,
                   std::function<void(hls_file)> on_file)
    : job_(std::move(job)),
      stopping_(std::move(stopping)),
      standing_by_(std::move(standing_by)),
      on_file_(std::move(on_file)),
      reader_(job_.input, job_.ladder.languages.size(), left_out_, stopping_) {}

void pipeline::run() {
  const std::optional<source_info> started = reader_.await_start();
  if (!started) {
    return;
  }
  source_ = *started;
  if (source_.live && !job_.delay_ms) {
    log::warn("unless the match has a delay, events are held back 10 s for an unknown one; give --delay-ms");
  }
  decoders_.emplace_back(decoder_threads(job_, source_.rate), left_out_,
                         std::bind_front(&pipeline::add_picture, this));
  const std::size_t count =
      job_.ladder.languages.empty() ? source_.sounds.size() : job_.ladder.languages.size();
  if (job_.ladder.surround && count > 0) {
    surround_.emplace(1, channels::surround);
  }
  for (std::size_t index = 0; index < count; ++index) {
    commentaries_.emplace_back(index + 1);
    decoders_.emplace_back(1, left_out_, [this, index](AVFrame& sound, const stream_format& stream) {
      if (index == 0 && surround_) {
        surround_->add(sound, stream.codec->codec_id);
      }
      if (!commentaries_[index].add(sound, stream.codec->codec_id)) {
        left_out_.add(
            fmt::format("sound of {} channels at {} Hz", sound.ch_layout.nb_channels, sound.sample_rate));
      }
    });
  }
  for (std::optional<timed_packet> next; undecoded_us_ <= max_held_picture_us && (next = reader_.next());) {
    add(*next);
  }
  const bool is_undecodable = undecoded_us_ > max_held_picture_us;
  std::ranges::for_each(decoders_, &decoder::flush);
  filter(nullptr);
  if (muxer_) {
    if (sound_end_us_ > start_us_ + length_us() + max_padding_us) {
      repeat_until(sound_end_us_);
    }
    encode_sound(true);
    muxer_->finish();
  }
  reader_.check();
  if (is_undecodable || (!muxer_ && !stopping_())) {
    throw std::runtime_error(fmt::format("no picture of {} could be decoded{}", job_.input.shown(),
                                         is_undecodable ? " for 30 s" : ""));
  }
}

void pipeline::add(const timed_packet& next) {
  position_us_ = next.position_us;
  if (next.packet.track == picture_track) {
    const std::int64_t in_source_us = next.time_us - next.shift_us;
    const auto due_us = std::exchange(picture_end_us_, in_source_us + next.packet.data->duration);
    if (!source_.live && due_us && in_source_us - *due_us > max_interleave_us) {
      left_out_.add("video that the recording lacks");
    }
  }
  if (next.packet.track == picture_track && next.lost_us > lost_us_) {
    splices_.skip({next.time_us / 1000, (next.lost_us - std::exchange(lost_us_, next.lost_us)) / 1000});
  }
  if (next.packet.track == picture_track) {
    subtitles_.advance((next.time_us - next.shift_us) / 1000, next.shift_us / 1000);
  }
  for (const subtitle_batch& batch : next.packet.subtitles) {
    subtitles_.add(batch);
  }
  splices_.add(next.packet.splices, std::max(next.packet.data->pts, next.time_us) / 1000);
  if (splices_.is_full()) {
    left_out_.add(media::excess_cues);
  }
  if (next.packet.track == picture_track &&
      (shifts_us_.empty() || shifts_us_.rbegin()->second != next.shift_us)) {
    shifts_us_[shifts_us_.empty() ? std::numeric_limits<std::int64_t>::min() : next.time_us] = next.shift_us;
  }
  undecoded_us_ += muxer_ && next.packet.track == picture_track ? next.packet.data->duration : 0;
  decoders_[next.packet.track].add(next.packet);
  if (next.packet.track == picture_track && undecoded_us_ > max_decoder_delay_us()) {
    repeat_until(next.time_us - max_decoder_delay_us());
  }
  if (muxer_ && next.packet.track != picture_track) {
    sound_end_us_ = std::max(sound_end_us_, next.time_us + next.packet.data->duration);
    if (next.position_us - next.picture_us > picture_wait_us()) {
      repeat_until(std::min(next.time_us, next.position_us) - picture_wait_us());
    }
    encode_sound(false);
  }
}

void pipeline::add_picture(AVFrame& picture, const stream_format& stream) {
  undecoded_us_ = 0;
  if (const AVFrameSideData* matrix = av_frame_get_side_data(&picture, AV_FRAME_DATA_DISPLAYMATRIX)) {
    coded_orientation_ = orientation::of(matrix->data);
  } else if (picture.key_frame != 0) {
    coded_orientation_.reset();
  }
  const picture_format format =
      picture_format::of(picture, stream, coded_orientation_.value_or(stream.turned));
  if (format.width < 2 || format.height < 2) {
    return;
  }
  if (!filter_) {
    if (const auto rate = plausible_rate(decoders_[picture_track].coded_rate());
        rate && !source_.rate_known) {
      source_.rate = *rate;
    }
    format.describe(source_);
    plan_ = plan_ladder(source_, job_.ladder);
    const std::size_t others = plan_.rungs.size() + (plan_.surround ? 1 : 0);
    if (others + plan_.commentaries.size() > max_tracks) {
      plan_.commentaries.resize(max_tracks - std::min(others, max_tracks));
      left_out_.add(fmt::format("audio streams beyond {} tracks in all", max_tracks));
    }
    plan_.surround = plan_.surround && !plan_.commentaries.empty();
    if (plan_.surround) {
      plan_.commentaries.push_back(plan_.commentaries.front());
    }
    log_plan(plan_);
  }
  if (!filter_ || filter_->format() != format) {
    filter(nullptr);
    if (filter_) {
      source_info now;
      format.describe(now);
      log::info("the picture's format has changed",
                {{"input", fmt::format("{:.0f}x{}", now.width, now.height)}});
    }
    filter_.emplace(format, plan_);
  }
  note_losses(picture, plan_.range_of(plan_.rungs.back()) != model::sdr_range, left_out_);
  if (format.turned.is_askew) {
    left_out_.add("rotation by other than right angles");
  }
  captions_.take_from(picture);
  digester_.attach_digest(picture);
  filter(&picture);
}

void pipeline::filter(AVFrame* picture) {
  if (!filter_) {
    return;
  }
  filter_->add(picture);
  for (rung_frames frames = filter_->take(); !frames.empty(); frames = filter_->take()) {
    show(std::move(frames));
  }
}

std::int64_t pipeline::length_us() const {
  return av_rescale(frames_, plan_.rate.seconds * AV_TIME_BASE, plan_.rate.frames);
}

std::int64_t pipeline::frame_us() const {
  return av_rescale(plan_.rate.seconds, AV_TIME_BASE, plan_.rate.frames);
}

/// How far sound may go on without a picture before the last one is repeated.
std::int64_t pipeline::picture_wait_us() const {
  return max_interleave_us + (frames_in_hand * frame_us());
}

/// After that, pictures that have gone in are not going to come out.
std::int64_t pipeline::max_decoder_delay_us() const {
  return picture_wait_us() + (decoder_threads(job_, source_.rate) * frame_us());
}

/// A frame is dropped or repeated only once it is three quarters of a frame out, so that jitter does neither.
void pipeline::show(rung_frames frames) {
  const std::int64_t time_us = frames.front()->pts;
  if (!muxer_) {
    start_us_ = time_us;
    muxer_.emplace(plan_, frames, std::bind_front(&pipeline::publish, this));
  }
  const std::int64_t slack_us = frame_us() * 3 / 4;
  repeat_until(time_us - slack_us);
  shown_ = std::move(frames);
  times_shown_ = 0;
  if (time_us > start_us_ + length_us() - slack_us) {
    encode_frame();
  }
}

void pipeline::repeat_until(std::int64_t time_us) {
  // A damaged presentation time is not to be trusted further than the timeline has got.
  repeats_until_us_ = std::min(time_us, position_us_ + picture_wait_us());
  while (start_us_ + length_us() < repeats_until_us_) {
    encode_frame();
  }
}

std::int64_t pipeline::shift_us() const {
  return std::prev(shifts_us_.upper_bound(shown_.front()->pts))->second;
}

std::int64_t pipeline::number_in_source() const {
  return source_frame_number(plan_.rate, shown_.front()->pts - shift_us()) + times_shown_;
}

/// One repeat only makes up for a source that runs a little slow.
bool pipeline::is_filler() const {
  const bool more_follow = start_us_ + length_us() + frame_us() < repeats_until_us_;
  return source_.live && (times_shown_ > 1 || more_follow || shown_.front()->decode_error_flags != 0);
}

void pipeline::begin_segment() {
  segment_ = {.index = segment_.index + 1, .first_frame = frames_, .frames = plan_.segment_frames};
  if (source_.live) {
    const std::int64_t number = number_in_source();
    if (const std::string_view digest = digest_of(*shown_.front()); !digest.empty() && !is_filler()) {
      segment_.source_frame = fmt::format("{}-{}", number, digest);
    }
    segment_.parts_stand_alone = standing_by_();
    if (segment_.index != 0) {
      segment_.frames = frames_to_next_cut(plan_, number);
    } else {
      for (commentary& each : commentaries_) {
        each.start_after(samples_to_next_sound(plan_.rate, number));
      }
    }
  }
  muxer_->begin_segment(segment_);
}

void pipeline::encode_frame() {
  const bool follows_splice = std::exchange(encoded_shift_us_, shift_us()) != shift_us();
  if (frames_ == segment_.end_frame()) {
    begin_segment();
  } else if (follows_splice && source_.live && !digest_of(*shown_.front()).empty()) {
    // A twin that has not made the same splice has other frames from here on, and so must have another name.
    muxer_->extend_name(fmt::format("+{}-{}", frames_ - segment_.first_frame, number_in_source()));
  }
  if (is_filler()) {
    muxer_->mark_filler(frames_);
  }
  const std::string captions = captions_.due_before(start_us_ + length_us() + (frame_us() * 3 / 4));
  for (std::size_t index = 0; index < shown_.size(); ++index) {
    const av::frame frame(av_frame_clone(shown_[index].get()));
    frame->pts = frames_;
    if (!captions.empty()) {
      std::memcpy(av_frame_new_side_data(frame.get(), AV_FRAME_DATA_A53_CC, captions.size())->data,
                  captions.data(), captions.size());
    }
    muxer_->add(muxer_->track_of_picture(index), frame.get());
  }
  ++frames_;
  ++times_shown_;
  encode_sound(false);
}

void pipeline::encode_sound(bool ending) {
  for (std::size_t index = 0; index < plan_.commentaries.size(); ++index) {
    commentary& heard = plan_.is_surround(index) ? surround_.value() : commentaries_[index];
    while (const av::frame frame = heard.take(start_us_, length_us(), ending)) {
      if (source_.live && heard.was_muted()) {
        muxer_->mark_muted(plan_.rungs.size() + index, frame->pts);
      }
      muxer_->add(plan_.rungs.size() + index, frame.get());
    }
  }
}

void pipeline::publish(hls_file file, const segment_plan* starts) {
  if (starts != nullptr && is_top_rung(file.name)) {
    const auto ms_of = [this](std::int64_t frame) { return (start_us_ + plan_.time_us(frame)) / 1000; };
    media::insert_before_fragments(
        file.bytes, splices_.take_boxes({ms_of(0), ms_of(starts->first_frame), ms_of(starts->end_frame())}));
    for (hls_file& cues : subtitles_.take({ms_of(0), ms_of(starts->end_frame())})) {
      cues.with_next = file.with_next;
      on_file_(std::move(cues));
    }
  }
  if (starts != nullptr) {
    const millis received_ms = reader_.arrival_ms(start_us_ + plan_.time_us(starts->first_frame));
    file.captured_ms = received_ms - job_.delay_ms.value_or(source_.live ? default_live_delay_ms : 0);
    file.headers += fmt::format("Touchline-Received: {}\r\n{}", received_ms, left_out_.header());
    if (source_.live && !job_.delay_ms) {
      file.headers += "Touchline-Delay-Unknown: 1\r\n";
    }
    if (!starts->source_frame.empty()) {
      file.headers += fmt::format("Touchline-Source-Frame: {}\r\n", starts->source_frame);
    }
  }
  on_file_(std::move(file));
}

}  // namespace touchline::ingest
