// A hash of a decoded picture, which tells one source from another that has the same timestamps. Decoding is
// exact, so it is the same on any host. It stays with the frame through the filters.
#pragma once

#include <string_view>

#include "transcoder/av.h"

namespace touchline::ingest {

void attach_digest(AVFrame& decoded);
std::string_view digest_of(const AVFrame& filtered);

}  // namespace touchline::ingest
