// Lists for a viewer who plays from their first segment, however long ago that was.
#pragma once

#include "manifest/segment_list.h"

namespace touchline::manifest {

/// An update may leave out segments that are this many target durations from the end (RFC 8216bis, 4.4.3.8).
constexpr std::uint32_t skip_boundary_targets = 6;

/// Every seal that the match holds. If it is a copy that ends early, `latest` is the original's newest seal.
segment_list list_all(const feed::match& match, track_id track, const model::seal* latest = nullptr);

/// Whether list_changes() is worth offering: the match goes on, and the live store reaches the skip boundary.
bool can_skip(const feed::match& match);

/// The end of the list that begins with `first`, for a player that has the rest.
segment_list list_changes(const feed::match& match, track_id track, const model::seal& first);

}  // namespace touchline::manifest
