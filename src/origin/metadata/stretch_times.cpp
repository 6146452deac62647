#include "origin/metadata/stretch_times.h"

#include <algorithm>

#include "model/stretches.h"

namespace touchline::origin {
namespace {

/// The last segment may be of any length, but the target duration was the first one's and this much more.
constexpr millis stored_late_cut_allowance_ms = 4000;

millis usual_segment_ms(const video_head& head) {
  const previous_segment& last = head.previous();
  if (!last.has_decode_start() || last.target_duration_s() == 0) {
    return segment_period_ms;
  }
  const bool had_allowance = head.info().choices().max_segment_s() == 0;
  return std::max<millis>(segment_period_ms, had_allowance ? last.target_duration_s() * millis{1000} -
                                                                 stored_late_cut_allowance_ms
                                                           : last.duration_ms());
}

}  // namespace

void time_stretches(video_head& head, const previous_segment& before) {
  previous_segment& newest = *head.mutable_previous();
  const segment_number number = head.next() - 1;
  newest.set_first_time_ms(number == 0 ? newest.time_ms() : before.first_time_ms());
  newest.set_played_ms(before.played_ms() + before.duration_ms());
  // Bytes that are not fMP4 say nothing of their length, so own times must show when it is over the usual.
  if (!newest.has_decode_start() && newest.first_time_ms() != 0) {
    newest.set_played_ms(
        std::max<std::uint64_t>(newest.played_ms(), newest.time_ms() - newest.first_time_ms()));
  }
  if (number % stretch_segments == 0 && head.info().stretch_starts_ms_size() < max_timed_stretches) {
    head.mutable_info()->add_stretch_starts_ms(newest.played_ms());
  }
}

void estimate_stretch_times(video_head& head) {
  if (head.next() == 0 || head.info().deleted()) {
    return;
  }
  const std::uint64_t last = head.next() - 1;
  const std::uint64_t segment_ms = usual_segment_ms(head);
  if (head.previous().played_ms() == 0) {
    head.mutable_previous()->set_played_ms(last * segment_ms);
  }
  for (std::uint64_t stretch = head.info().stretch_starts_ms_size();
       stretch <= last / stretch_segments && stretch < max_timed_stretches; ++stretch) {
    head.mutable_info()->add_stretch_starts_ms(stretch * stretch_segments * segment_ms);
  }
}

}  // namespace touchline::origin
