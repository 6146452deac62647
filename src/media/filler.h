// Filler is picture that an encoder made up because its source was missing or damaged. As in DASH-IF's Live
// Media Ingest, a fragment that has any starts with a `styp` box that lists the brand `slat`.
#pragma once

#include <string>
#include <string_view>

namespace touchline::media {

/// Whether any fragment is marked.
bool has_filler(std::string_view segment);
std::string marked_as_filler(std::string_view fragment);

}  // namespace touchline::media
