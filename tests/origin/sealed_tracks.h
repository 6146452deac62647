#pragma once

#include <functional>
#include <string>
#include <vector>

#include "three_origins.h"

namespace touchline::origin {

/// For each track of the match "final", the labels of its segments. A bar is a break in the source.
inline std::vector<std::string> describe_tracks(
    three_origins& rig, const std::function<std::string(const model::seal&, track_id)>& label_of) {
  std::vector<std::string> tracks;
  for (segment_number number = 0; number < rig.feed(0).match("final")->video().next(); ++number) {
    const model::seal sealed = rig.seal(0, number);
    const bool broken =
        number > 0 && sealed.source_discontinuities() != rig.seal(0, number - 1).source_discontinuities();
    tracks.resize(std::max(sealed.tracks_size(), 1));
    for (track_id id = 0; std::string & track : tracks) {
      track += fmt::format("{}{}{}", track.empty() ? "" : " ", broken ? "| " : "", label_of(sealed, id++));
    }
  }
  return tracks;
}

}  // namespace touchline::origin
