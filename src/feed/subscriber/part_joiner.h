// A segment in parts crosses each link once: its seal comes with only the parts that have not been sent yet.
#pragma once

#include "feed/blobs/blob_cache.h"
#include "feed/wire.pb.h"

namespace touchline::feed {

/// Puts the base of the update's one seal in the cache. Null if the cache lacks a part that was left out.
shared_bytes join_parts(blob_cache& blobs, const wire::update& update);

}  // namespace touchline::feed
