#include "origin/ingest/timeline.h"
#include "model/types.h"

#include <algorithm>
#include <cmath>

namespace touchline::origin {
namespace {

/// Players bridge a smaller hole, such as a dropped frame, by themselves.
constexpr double max_hole_ms = 200;
constexpr double long_segment_factor = 1.5;
/// Keeps sums of times in range whatever a segment claims.
constexpr double max_span_ms = 1e12;

std::optional<media::segment_timing> timing_of(const video_head& head, std::string_view bytes) {
  if (head.init().timescale() == 0) {
    return std::nullopt;
  }
  return media::read_segment(bytes, {.track_id = head.init().track_id(),
                                     .timescale = head.init().timescale(),
                                     .default_sample_duration = head.init().default_sample_duration()});
}

double span_ms(const video_head& head, std::uint64_t from_ticks, std::uint64_t to_ticks) {
  const double ticks = static_cast<double>(to_ticks) - static_cast<double>(from_ticks);
  return std::clamp(ticks * 1000 / head.init().timescale(), -max_span_ms, max_span_ms);
}

std::string_view media_break(const video_head& head, const std::optional<media::segment_timing>& timing) {
  const previous_segment& previous = head.previous();
  if (head.next() == 0) {
    return {};
  }
  if (head.init().hash() != previous.init_hash()) {
    return "new_init";
  }
  if (timing && previous.has_decode_start() &&
      std::abs(span_ms(head, previous.decode_end(), timing->decode_time)) > max_hole_ms) {
    return "timestamps_jumped";
  }
  return {};
}

std::string_view encoder_break(const video_head& head, const media::segment_timing& timing,
                               std::uint64_t number) {
  const previous_segment& previous = head.previous();
  if (head.next() == 0) {
    return {};
  }
  if (!previous.has_encoder_number() || number <= previous.encoder_number()) {
    return "encoder_restarted";
  }
  if (number != previous.encoder_number() + 1) {
    return "numbers_skipped";
  }
  const auto usual_ms = static_cast<double>(std::max<millis>(previous.duration_ms(), segment_period_ms));
  if (static_cast<double>(timing.duration_ms) > long_segment_factor * usual_ms) {
    return "long_segment";
  }
  return media_break(head, timing);
}

}  // namespace

placing place_published(const video_head& head, std::string_view bytes, millis time_ms) {
  const auto timing = timing_of(head, bytes);
  return {.time_ms = time_ms, .timing = timing, .break_cause = media_break(head, timing)};
}

std::optional<placing> place_ingested(const video_head& head, std::string_view bytes,
                                      std::uint64_t encoder_number, millis filmed_until_ms) {
  const auto timing = timing_of(head, bytes);
  if (!timing) {
    return std::nullopt;
  }
  const previous_segment& previous = head.previous();
  placing place{.time_ms = filmed_until_ms - timing->duration_ms,
                .timing = timing,
                .encoder_number = encoder_number,
                .break_cause = encoder_break(head, *timing, encoder_number)};
  if (head.next() > 0 && place.break_cause.empty()) {
    place.time_ms = previous.run_time_ms() +
                    std::llround(span_ms(head, previous.run_decode_start(), timing->decode_time));
    place.time_ms = std::max(place.time_ms, previous.time_ms() + 1);
  } else if (head.next() > 0) {
    place.time_ms = std::max(place.time_ms, previous.time_ms() + std::max<millis>(previous.duration_ms(), 1));
  }
  return place;
}

}  // namespace touchline::origin
