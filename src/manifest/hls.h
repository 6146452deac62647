// Prints a presentation and its lists of segments as HLS playlists.
#pragma once

#include <string>
#include <vector>

#include "manifest/hls_keys.h"
#include "manifest/presentation.h"
#include "manifest/segment_list.h"

namespace touchline::manifest {

struct playlist_urls {
  /// Each is a session's, with no trailing slash, and the first is preferred. All tracks are listed for each.
  std::vector<std::string> sessions;
  /// Unless it is 0, the media playlists are asked to list nothing before it.
  segment_number from = 0;
  /// The media playlists are asked to play from there.
  std::optional<segment_number> start;
  /// The last segment, if they play from `start` and the match has ended.
  std::optional<segment_number> until;
  /// Commentaries other than the default are asked for with `alternative=1`.
  bool marks_alternatives = false;
  /// The media playlists are asked for with `keys=clearkey`.
  bool asks_for_clear_key = false;
};

std::string master_playlist(const presentation& offered, const playlist_urls& urls);

/// Names are relative: `N.m4s`, `N.m4s?part=INDEX`, `iframes/N.mp4` and `init.mp4?v=HASH`. Those of a
/// stand-in's segments also have `rendition=ID`, and those of an alternative's inits `alternative=1`. A
/// protected match's inits have `key=ID`, with `iv=IV` under a key service, and its keys are `keys/ID` under
/// the session's URL. `keys` matters only if the list offers them.
std::string media_playlist(const segment_list& list, bool alternative = false,
                           key_tags keys = key_tags::identity);

}  // namespace touchline::manifest
