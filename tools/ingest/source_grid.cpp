#include "ingest/source_grid.h"

#include <cmath>

#include "ingest/sound_buffer.h"

namespace touchline::ingest {
namespace {

constexpr double wrap_s = 0x1p33 / 90'000;
/// A shorter stretch joins the next segment. Players and origins would take it for a hole.
constexpr double min_segment_s = 0.4;
/// Timestamps are rounded, and often fall on whole or half frames. So a frame's number changes elsewhere.
constexpr double rounding_frames = 0.3;

}  // namespace

std::int64_t source_frame_number(frame_rate rate, std::int64_t source_us) {
  const double time_s = static_cast<double>(source_us) / 1e6;
  const double wrapped_s = time_s - (std::floor(time_s / wrap_s) * wrap_s);
  return static_cast<std::int64_t>((wrapped_s * rate.value()) + rounding_frames);
}

std::int64_t frames_to_next_cut(const ladder& plan, std::int64_t frame_number) {
  const std::int64_t frames = plan.segment_frames - (frame_number % plan.segment_frames);
  const bool is_too_short =
      frames < plan.segment_frames && static_cast<double>(frames) < min_segment_s * plan.rate.value();
  return is_too_short ? frames + plan.segment_frames : frames;
}

std::int64_t samples_to_next_sound(frame_rate rate, std::int64_t frame_number) {
  const std::int64_t samples =
      std::llround(static_cast<double>(frame_number) * sample_rate / rate.value()) % samples_a_frame;
  return (samples_a_frame - samples) % samples_a_frame;
}

}  // namespace touchline::ingest
