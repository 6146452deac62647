// A segment in parts crosses each link once: its seal comes with only the parts that have not been sent yet.
#pragma once

#include <optional>

#include "feed/blobs/blob_cache.h"
#include "feed/wire.pb.h"

namespace touchline::feed {

/// The base of the update's one seal. Nothing if the cache lacks a part that was left out.
std::optional<std::string> join_parts(const blob_cache& blobs, const wire::update& update);

}  // namespace touchline::feed
