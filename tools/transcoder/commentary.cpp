#include "transcoder/commentary.h"

#include <algorithm>
#include <cmath>

#include "media/ac3.h"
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

std::vector<sound_buffer::sample> pair_of(std::span<const float> interleaved, int channels,
                                          std::size_t pair) {
  // Damaged sound can decode to anything.
  const auto bounded = [](float level) { return std::isnan(level) ? 0 : std::clamp(level, -1.0F, 1.0F); };
  std::vector<sound_buffer::sample> samples;
  for (std::size_t at = 2 * pair; at < interleaved.size(); at += channels) {
    samples.push_back({bounded(interleaved[at]), bounded(interleaved[at + 1])});
  }
  return samples;
}

}  // namespace

commentary::commentary(std::size_t number, channels wanted)
    : number_(number),
      layout_(wanted == channels::stereo ? AVChannelLayout AV_CHANNEL_LAYOUT_STEREO
                                         : AVChannelLayout AV_CHANNEL_LAYOUT_5POINT1),
      frame_samples_(wanted == channels::stereo ? samples_a_frame : media::ac3_frame_samples),
      pairs_(layout_.nb_channels / 2) {}

bool commentary::add(AVFrame& sound, AVCodecID codec) {
  const bool is_stereo = pairs_.size() == 1;
  const av::frame levels = sound_frame(AV_SAMPLE_FMT_FLT, is_stereo ? sound.ch_layout : layout_);
  const int channels = levels->ch_layout.nb_channels;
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
  const std::span interleaved(reinterpret_cast<const float*>(levels->data[0]),
                              static_cast<std::size_t>(levels->nb_samples) * channels);
  for (std::size_t pair = 0; pair < pairs_.size(); ++pair) {
    pairs_[pair].write(to_samples(sound.pts),
                       is_stereo ? downmix_->mix(interleaved) : pair_of(interleaved, channels, pair));
  }
  // The wait changes by half of the time that passes, so the picture never stands still for it.
  const std::int64_t spare = due_ ? pairs_.front().end() - levels->nb_samples - *due_ : 0;
  if (spare < 0) {
    extra_wait_ = std::min(extra_wait_ + (levels->nb_samples / 2), max_extra_wait);
  }
  return true;
}

av::frame commentary::take(std::int64_t start_us, std::int64_t length_us, bool ending) {
  due_ = to_samples(start_us) + taken_;
  const std::int64_t behind = to_samples(length_us) - taken_;
  const bool has_come = !pairs_.front().empty() && pairs_.front().end() >= *due_ + frame_samples_;
  if (behind <= 0 || (!has_come && !ending && behind < usual_wait + extra_wait_)) {
    return nullptr;
  }
  if (!ending) {
    note(has_come);
  }
  // Sound that is on time wears the wait down again.
  extra_wait_ =
      std::max<std::int64_t>(extra_wait_ - (has_come && behind < usual_wait ? frame_samples_ / 16 : 0), 0);
  av::frame frame = sound_frame(AV_SAMPLE_FMT_FLTP, layout_);
  frame->nb_samples = frame_samples_;
  frame->pts = std::exchange(taken_, taken_ + frame_samples_);
  av::check(av_frame_get_buffer(frame.get(), 0), "make a frame of sound");
  muted_ = false;
  for (int index = 0; index < frame_samples_; ++index) {
    muted_ = muted_ || !pairs_.front().has(*due_ + index);
    for (int channel = 0; channel < layout_.nb_channels; ++channel) {
      reinterpret_cast<float*>(frame->extended_data[channel])[index] =
          pairs_[channel / 2].at(*due_ + index).at(channel % 2);
    }
  }
  return frame;
}

void commentary::note(bool sounding) {
  const bool was_out = missing_ >= min_dropout;
  missing_ = sounding ? 0 : missing_ + frame_samples_;
  if (was_out && sounding) {
    log::info("a commentary is back", {{"commentary", number_}});
  } else if (!was_out && missing_ >= min_dropout) {
    log::warn("a commentary is missing or late, and is replaced by silence", {{"commentary", number_}});
  }
}

}  // namespace touchline::ingest
