// When a segment's first frame was filmed. A segment cannot end after it arrives, so a run's media timeline
// is anchored on the least transit time seen, as NTP trusts its quickest round trip. The anchor falls at
// once, which shows events later. It rises only with a stated time: the encoder's capture times, or the
// operator's correction. Any other rise may be a queue on the way, behind which the picture is old, and is
// reported as lag.
#pragma once

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// Before the run's newest segment joins its spans, if that says when it was filmed.
void note_capture(encoder_run& run, const media_span& added, millis captured_ms);
/// After `added` has joined the run's spans.
void update_anchor(encoder_run& run, const media_span& added);
/// False while the run's segments come faster than they play, as a backlog does.
bool anchor_is_settled(const encoder_run& run);

/// How long the run's picture takes from the camera to an origin, at its quickest.
millis delay_ms(const encoder_state& state, const encoder_run& run);
/// Capture times count only if they are earlier, so a fast clock at the encoder cannot bring events forward.
millis filmed_ms(const encoder_state& state, const encoder_run& run, const queued_segment& due);
/// Own times are that much earlier, since arrivals cannot show a delay that nobody has stated. Encoders are
/// compared without it, or a takeover would lose as much picture.
millis margin_ms(const encoder_state& state, const encoder_run& run);

/// Whether `live` has brought the picture of a backup's segment, but for at most `rest_ms` at its end. That
/// goes by when each says that it was filmed, so a backup that states nothing is never known to be behind.
bool was_filmed_by(const encoder_state& state, const encoder_run& live, const encoder_run& backup,
                   const queued_segment& offered, millis rest_ms);

/// The operator says that the picture now takes this long, lag included.
void correct_delay(encoder_state& state, millis corrected_ms);

}  // namespace touchline::origin::encoder
