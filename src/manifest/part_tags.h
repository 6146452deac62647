// The tags of low-latency HLS, for real video that is published in parts. A player that does not know them
// plays the whole segments.
#pragma once

#include <string>

#include "feed/follower.h"

namespace touchline::manifest {

/// A playlist's own track, and the one that it lists for some segment.
struct listed_track {
  track_id wanted = 0;
  track_id served = 0;

  /// For the end of a name, after that separator. Empty if the two are the same.
  [[nodiscard]] std::string parameter(char separator) const;
};

/// Names each of the segment's parts `N.m4s?part=INDEX`, if it is near enough to the live edge to list them.
void append_parts(std::string& text, const feed::match& match, const model::seal& sealed, listed_track track);
/// Names the part that is to come next.
void append_preload_hint(std::string& text, const feed::match& match, listed_track track);
/// Says how far the other tracks' playlists have got, which is always as far as this one.
void append_rendition_reports(std::string& text, const feed::match& match, track_id own);

/// Whether the playlist has that part or something later. A part past a segment's last is the next's first.
bool lists_part(const feed::match& match, std::uint64_t number, std::uint64_t index);

}  // namespace touchline::manifest
