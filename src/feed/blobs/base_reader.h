// Gets a track's base at an edge. It is usually one blob, and sometimes several that must be joined.
#pragma once

#include <string>
#include <vector>

#include "feed/follower.h"

namespace touchline::feed {

/// `done` runs before this returns if the blobs are in memory. It gets null if there are none, or if one
/// cannot be had.
void read_joined(follower& feed, std::vector<std::string> hashes, std::function<void(shared_bytes)> done);

}  // namespace touchline::feed
