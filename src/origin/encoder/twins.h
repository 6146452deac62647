// Which encoders are in step. A segment can name its first frame in the source: by Touchline-Source-Frame, or
// by timestamps that count from 1970. Two encoders that have named the same frame are *twins*, and the
// origins then know exactly how far viewers have got on the timeline of each. So no clock decides what a
// twin's segment repeats, and any of its segments can follow the other's.
//
// The live encoder's copy is waited for a moment, or two that race would change places at every segment.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// How much later than a twin's copy the live encoder's may arrive, and still be used.
constexpr millis twin_wait_ms = 300;
/// The break between a segment and its twin's next. Timestamps are moved there, and nothing else changes.
constexpr std::string_view twin_took_over = "twin_took_over";

/// Where the last seal ends on this run's timeline, or if that is open, where it ended as it opened. Nothing
/// unless the run's encoder is a twin of the one that made it.
std::optional<millis> shown_until_ms(const encoder_state& state, const encoder_run& run);

/// Whether viewers have had the start of this picture.
bool starts_before(const media_span& span, millis until_ms);
/// Whether it starts no later than where they have got to.
bool leaves_no_hole(const media_span& span, millis until_ms);
/// Whether none of a twin's segment can be used without repeating picture.
bool is_spent(const encoder_run& run, const queued_segment& offered, millis until_ms);

/// Whether a twin's spent segment can be refused without a write. Those of a whole backlog would each take
/// the match's head from under the live encoder's seal. One whose name shows that the two have parted, or are
/// at another offset, must be written. `run` is as it has been stored.
bool needs_no_record(const encoder_state& state, const encoder_run& run, const staged_segment& spent,
                     millis now_ms);

/// Whether this copy is flawed, and a twin may yet bring a better one. It is flawed if it or its ladder's
/// sound has filler, or if it may be the short last segment of an encoder that has stopped. Sound alone is
/// waited for too. An unfinished copy is given with its expected span.
bool awaits_better_copy(const encoder_state& state, const encoder_run& run, const queued_segment& offered,
                        millis now_ms);
/// Whether a twin may yet bring what the live run has left out after its last seal.
bool twin_may_fill_hole(const encoder_state& state, const encoder_run& run, const staged_segment& after_hole,
                        millis now_ms);

/// A twin's segment of sound, which lasts exactly as long as the made-up silence that it replaces.
struct lent_sound {
  staged_segment segment;        // the silent one, with the other's hash and size
  std::uint64_t late_start = 0;  // ticks that move the twin's timestamps to the silent one's; they wrap round
};
/// Nothing unless this segment of one of the leader's separate tracks is muted, and a twin's is not.
std::optional<lent_sound> borrow_sound(const encoder_state& state, const encoder_run& leader,
                                       const queued_segment& own, millis now_ms);

/// Makes a twin active, if it has had every track of what comes next for long enough. False if none has.
bool give_way_to_twin(encoder_state& state, millis now_ms);

/// How many of a twin's parts viewers have had from the other encoder.
std::size_t count_shown(const encoder_state& state, const staged_segment& segment,
                        std::span<const std::string_view> parts);
/// Puts what is left without them in the staged segment's place.
void drop_shown(encoder_state& state, std::uint64_t staged_id, std::size_t shown, std::string hash,
                std::string_view rest);

}  // namespace touchline::origin::encoder
