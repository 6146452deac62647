// Which segments are kept, and which encoder viewers get. One ladder is active. Another takes over only once
// the active one has ended or fallen silent, so two encoders are never interleaved, unless they are twins.
#pragma once

#include <string>
#include <vector>

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// Further segments wait at their origin.
constexpr int max_staged_segments = 64;

enum class drop_cause : std::uint8_t { standby, no_video, too_late, part, no_init };

struct dropped_segment {
  std::uint64_t id = 0;
  std::string path;
  drop_cause cause = drop_cause::standby;
};

/// All but its id, path, times, origin and delay.
staged_segment describe_segment(std::string hash, std::string_view bytes);

/// A backup's, which came before the live encoder was overdue. It is staged only in case that one has died.
bool stands_by(const encoder_state& state, const staged_segment& segment);

/// A twin's that is far ahead, and must wait at its origin to leave room for the live encoder. It cannot be
/// dropped, since that twin may be live by its turn.
bool crowds_staging(const encoder_state& state, const staged_segment& segment);

/// Draws the consequences of what has been added, and of the time. Returns the segments that will not be
/// sealed, apart from duplicates.
std::vector<dropped_segment> settle(encoder_state& state, millis now_ms);

}  // namespace touchline::origin::encoder
