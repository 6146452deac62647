// The names of a ladder's files, and the playlists that tell the origins what each track is. The rungs are
// the first tracks, and the commentaries follow. A multiplex (media/multiplex.h) is named as the top rung is.
#pragma once

#include <cstdint>
#include <string>

#include "ingest/hls_file.h"
#include "ingest/ladder.h"

namespace touchline::ingest {

hls_file init_file(const ladder& plan, std::size_t track, std::string_view bytes);
std::string segment_name(const ladder& plan, std::size_t track, std::int64_t index);
/// It lists only that segment.
hls_file media_playlist(const ladder& plan, std::size_t track, std::int64_t index, bool ended);
hls_file master_playlist(const ladder& plan);

}  // namespace touchline::ingest
