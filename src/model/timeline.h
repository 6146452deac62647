// A match has one media timeline, whichever encoder made each segment. Bases are stored and shipped as they
// were published, and a seal says how they are moved onto it. These functions give what viewers then see.
#pragma once

#include <cstdint>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::model {

/// Those in the playlists, up to and including this segment. A rise puts one before it.
inline std::uint32_t discontinuities(const seal& sealed) {
  return sealed.source_discontinuities() - sealed.bridged_discontinuities();
}

/// Of a known track. Empty if viewers get its base's own timestamps.
inline const auto& retimings(const seal& sealed, track_id id) {
  return id == 0 ? sealed.retimings() : sealed.tracks(id).media().retimings();
}

/// When a seal's or a track_media's first sample is presented, in ticks of its timescale.
template <class Media>
std::uint64_t presentation_time(const Media& media) {
  const retiming& moved = media.retimings().empty() ? retiming::default_instance() : media.retimings(0);
  return media.media_time() + static_cast<std::uint64_t>(moved.shift()) -
         static_cast<std::uint64_t>(moved.lead());
}

}  // namespace touchline::model
