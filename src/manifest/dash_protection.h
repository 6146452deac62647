// The elements that tell a DASH player how to get a content key.
#pragma once

#include <span>
#include <string>

#include "manifest/segment_list.h"

namespace touchline::manifest {

/// Stands where a session's licence is to be named. No XML has this character.
constexpr char licence_mark = '\0';

/// For an adaptation set with those segments, of which there are some. Where keys rotate, only the segments
/// name them, since Shaka learns of no more if the manifest names any.
std::string content_protection(const model::catalogue& choices, std::span<const listed_segment> listed);

}  // namespace touchline::manifest
