// What one upload has brought so far of a segment that comes in parts.
#pragma once

#include <memory>
#include <vector>

#include "origin/blobs/local_blob_store.h"
#include "origin/ingest/seals/band_verifier.h"

namespace touchline::origin {

struct arrived_parts {
  std::uint32_t planned = 1;  // 1 for a whole segment
  std::vector<blob> parts;    // never the last, which goes with all of the segment's bytes
  /// Shared by the upload's requests, so that no part is decoded twice. Null for a whole segment.
  std::shared_ptr<band_verifier> verifier = planned > 1 ? std::make_shared<band_verifier>() : nullptr;

  [[nodiscard]] blob joined() const {
    std::string bytes;
    for (const blob& part : parts) {
      bytes += *part.bytes;
    }
    return blob::of(std::move(bytes));
  }
};

}  // namespace touchline::origin
