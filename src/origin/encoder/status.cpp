#include "origin/encoder/status.h"

#include "origin/encoder/anchor.h"

namespace touchline::origin {

encoder_status encoder_status_of(const video_head& head) {
  const encoder_state& state = head.encoders();
  encoder_status status{.waiting_segments = static_cast<std::uint32_t>(
                            std::ranges::count(state.staged(), false, &staged_segment::duplicate)),
                        .discontinuities = head.previous().discontinuities(),
                        .left_out = {state.left_out().begin(), state.left_out().end()}};
  const encoder_run* active = encoder::find_run(state, state.active_run());
  if (active == nullptr) {
    return status;
  }
  status.present = true;
  status.lag_ms = active->lag_ms();
  status.delay_ms = encoder::delay_ms(state, *active);
  std::vector<millis> anchors_ms;  // the tracks of one encoder keep step
  for (const encoder_run& run : state.runs()) {
    const auto in_step = [&run](millis other_ms) {
      return std::abs(other_ms - run.anchor_ms()) <= media::max_hole_ms;
    };
    if (run.standby() && !encoder::is_separate_audio(state, run.init()) &&
        !encoder::has_stopped(run, active->heard_ms()) && std::ranges::none_of(anchors_ms, in_step)) {
      anchors_ms.push_back(run.anchor_ms());
    }
  }
  status.standby_encoders = static_cast<std::uint32_t>(anchors_ms.size());
  return status;
}

}  // namespace touchline::origin
