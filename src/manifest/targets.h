// How long a match's segments and parts may be. Players are told once, so the first seals fix both.
#pragma once

#include "feed/follower.h"

namespace touchline::manifest {

/// The target duration for a match's first seal to fix, since HLS lets it neither change nor be exceeded.
/// `variable` is true for real video, whose encoder may cut a later segment late, unless it states a target.
std::uint32_t choose_target_duration_s(const model::catalogue& choices, millis first_duration_ms,
                                       bool variable, std::uint32_t stated_s = 0);

std::uint32_t target_duration_s(const feed::match& match);

/// The longest of the last few segments, since one may have been cut short.
millis usual_segment_ms(const feed::match& match);

/// Whether the playlist lists parts.
bool is_low_latency(const feed::match& match);

/// For a match's first segment in parts to fix, since HLS lets it neither change nor be exceeded. 0 if it is
/// whole.
std::uint32_t choose_part_target_ms(const model::seal& sealed);
/// A playlist can list no others.
bool parts_fit_target(const model::seal& sealed);
millis part_target_ms(const feed::match& match);

}  // namespace touchline::manifest
