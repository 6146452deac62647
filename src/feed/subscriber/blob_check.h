// A blob is named by its SHA-256. Links are authenticated, but a copy can go bad in the memory of any node on
// its way, so each edge checks what it is sent before it keeps it or passes it on.
#pragma once

#include <string>
#include <vector>

#include "feed/wire.pb.h"

namespace touchline::feed {

/// Takes out each blob whose bytes do not have its hash, and returns those hashes.
std::vector<std::string> drop_corrupt_blobs(wire::update& update);

}  // namespace touchline::feed
