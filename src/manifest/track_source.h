// What a track plays in one segment. Playlists and manifests list by this, and requests are served by it.
//
// An origin fills in for a track that it knows of when it seals a segment. This covers the rest: segments
// from before the track existed, and sound that the origin had nothing to fill in with.
#pragma once

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::manifest {

struct track_source {
  enum class type : std::uint8_t { media, silence, gap };

  type of = type::media;
  track_id track = 0;  // the wanted one, unless another's media stand in for it
  const std::string& init_hash;
};

/// `latest` is the match's newest seal. The result points into one of the two.
track_source source_of(const model::seal& sealed, track_id wanted, const model::seal& latest);

}  // namespace touchline::manifest
