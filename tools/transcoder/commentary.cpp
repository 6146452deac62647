#include "transcoder/commentary.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::ingest {
namespace {

/// A multiplexer may send sound this long after its picture. With a part's length added, it stays within the
/// time for which an origin waits for the next part.
constexpr std::int64_t usual_wait = sample_rate * 3 / 4;
constexpr std::int64_t max_extra_wait = sample_rate * 3;
/// A shorter silence is not logged.
constexpr std::int64_t min_dropout = sample_rate;

std::int64_t to_samples(std::int64_t time_us) {
  return av_rescale(time_us, sample_rate, AV_TIME_BASE);
}

av::frame sound_frame(AVSampleFormat format, const AVChannelLayout& layout) {
  av::frame frame(av_frame_alloc());
  frame->format = format;
  frame->sample_rate = sample_rate;
  av::check(av_channel_layout_copy(&frame->ch_layout, &layout), "describe a frame of sound");
  return frame;
}

}  // namespace

bool commentary::add(AVFrame& sound, AVCodecID codec) {
  const int channels = sound.ch_layout.nb_channels;
  const av::frame levels = sound_frame(AV_SAMPLE_FMT_FLT, sound.ch_layout);
  if (!resampler_ ||
      swr_convert_frame(resampler_.get(), levels.get(), &sound) < 0) {  // its format has changed
    resampler_.reset(swr_alloc());
    if (swr_convert_frame(resampler_.get(), levels.get(), &sound) < 0) {
      resampler_.reset();
      return false;
    }
    // SMPTE 302M has no labels, and its decoder makes some up.
    downmix_.emplace(codec == AV_CODEC_ID_S302M ? AVChannelLayout{.nb_channels = channels} : sound.ch_layout);
  }
  buffer_.write(to_samples(sound.pts),
                downmix_->mix({reinterpret_cast<const float*>(levels->data[0]),
                               static_cast<std::size_t>(levels->nb_samples) * channels}));
  // The wait changes by half of the time that passes, so the picture never stands still for it.
  const std::int64_t spare = due_ ? buffer_.end() - levels->nb_samples - *due_ : 0;
  if (spare < 0) {
    extra_wait_ = std::min(extra_wait_ + (levels->nb_samples / 2), max_extra_wait);
  }
  return true;
}

av::frame commentary::take(std::int64_t start_us, std::int64_t length_us, bool ending) {
  due_ = to_samples(start_us) + taken_;
  const std::int64_t behind = to_samples(length_us) - taken_;
  const bool has_come = !buffer_.empty() && buffer_.end() >= *due_ + samples_a_frame;
  if (behind <= 0 || (!has_come && !ending && behind < usual_wait + extra_wait_)) {
    return nullptr;
  }
  if (!ending) {
    note(has_come);
  }
  // Sound that is on time wears the wait down again.
  extra_wait_ =
      std::max<std::int64_t>(extra_wait_ - (has_come && behind < usual_wait ? samples_a_frame / 16 : 0), 0);
  av::frame frame = sound_frame(AV_SAMPLE_FMT_FLTP, AV_CHANNEL_LAYOUT_STEREO);
  frame->nb_samples = samples_a_frame;
  frame->pts = std::exchange(taken_, taken_ + samples_a_frame);
  av::check(av_frame_get_buffer(frame.get(), 0), "make a frame of sound");
  muted_ = false;
  for (int index = 0; index < samples_a_frame; ++index) {
    muted_ = muted_ || !buffer_.has(*due_ + index);
    const auto [left, right] = buffer_.at(*due_ + index);
    reinterpret_cast<float*>(frame->data[0])[index] = left;
    reinterpret_cast<float*>(frame->data[1])[index] = right;
  }
  return frame;
}

void commentary::note(bool sounding) {
  const bool was_out = missing_ >= min_dropout;
  missing_ = sounding ? 0 : missing_ + samples_a_frame;
  if (was_out && sounding) {
    log::info("a commentary is back", {{"commentary", number_}});
  } else if (!was_out && missing_ >= min_dropout) {
    log::warn("a commentary is missing or late, and is replaced by silence", {{"commentary", number_}});
  }
}

}  // namespace touchline::ingest
