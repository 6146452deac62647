#include "origin/encoder/status.h"

#include "origin/encoder/anchor.h"
#include "origin/encoder/identity.h"

namespace touchline::origin {

encoder_status encoder_status_of(const video_head& head) {
  const encoder_state& state = head.encoders();
  encoder_status status{
      .waiting_segments =
          static_cast<std::uint32_t>(std::ranges::count(state.staged(), false, &staged_segment::duplicate)),
      .discontinuities = head.previous().source_discontinuities() - head.previous().bridged_discontinuities(),
      .left_out = {state.left_out().begin(), state.left_out().end()}};
  const encoder_run* active = encoder::find_run(state, state.active_run());
  if (active == nullptr) {
    return status;
  }
  status.present = true;
  status.lag_ms = active->lag_ms();
  status.delay_ms = encoder::delay_ms(state, *active) + encoder::margin_ms(state, *active);
  std::vector<const encoder_run*> standbys;  // one of each encoder
  for (const encoder_run& run : state.runs()) {
    const auto is_of_same_encoder = [&run](const encoder_run* other) {
      return encoder::encoder_of(*other) == encoder::encoder_of(run) &&
             (!encoder::encoder_of(run).empty() ||
              std::abs(other->anchor_ms() - run.anchor_ms()) <= media::max_hole_ms);
    };
    if (run.standby() && encoder::can_lead(state, run.init()) &&
        !encoder::has_stopped(run, active->heard_ms()) &&
        std::ranges::none_of(standbys, is_of_same_encoder)) {
      standbys.push_back(&run);
    }
  }
  status.standby_encoders = static_cast<std::uint32_t>(standbys.size());
  return status;
}

}  // namespace touchline::origin
