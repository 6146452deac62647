#include "origin/encoder/status.h"

#include "origin/encoder/anchor.h"

namespace touchline::origin {

encoder_status encoder_status_of(const video_head& head) {
  const encoder_state& state = head.encoders();
  encoder_status status{.waiting_segments = static_cast<std::uint32_t>(
                            std::ranges::count(state.staged(), false, &staged_segment::duplicate)),
                        .discontinuities = head.previous().discontinuities()};
  const encoder_run* active = encoder::find_run(state, state.active_run());
  if (active == nullptr) {
    return status;
  }
  status.present = true;
  status.lag_ms = active->lag_ms();
  status.delay_ms = encoder::delay_ms(state, *active);
  status.standby_encoders =
      static_cast<std::uint32_t>(std::ranges::count_if(state.runs(), [active](const encoder_run& run) {
        return run.standby() && !run.second_rendition() && !encoder::has_stopped(run, active->heard_ms());
      }));
  return status;
}

}  // namespace touchline::origin
