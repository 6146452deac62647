// Filler is picture that an encoder made up because its source was missing or damaged. As in DASH-IF's Live
// Media Ingest, a fragment that has any starts with a `styp` box that lists the brand `slat`.
//
// Made-up sound is marked apart, since a source can lack a commentary for a whole match: that box lists
// `mute` once for each of the fragment's tracks that has any.
#pragma once

#include <string>
#include <string_view>

namespace touchline::media {

/// Whether any fragment is marked.
bool has_filler(std::string_view segment);
/// The most that any fragment marks.
int count_muted_tracks(std::string_view segment);
std::string marked_as_filler(std::string_view fragment, bool in_picture = true, int muted_tracks = 0);

}  // namespace touchline::media
