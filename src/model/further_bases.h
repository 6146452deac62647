// Which further bases (pixels/further_bases.h) a seal has for a track.
#pragma once

#include <algorithm>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::model {

using further_base_list = google::protobuf::RepeatedPtrField<further_base>;

/// Null if the track has none of that kind in this segment.
inline const further_base* find_base(const seal& sealed, track_id id, base_kind kind) {
  if (id != 0 && id >= sealed.tracks_size()) {
    return nullptr;
  }
  const further_base_list& listed =
      id == 0 ? sealed.further_bases() : sealed.tracks(id).media().further_bases();
  const auto found = std::ranges::find(listed, kind, &further_base::kind);
  return found == listed.end() ? nullptr : &*found;
}

}  // namespace touchline::model
