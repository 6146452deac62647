#include "rehearsal/overlay_shelf.h"

#include "rehearsal/feed_log.h"

namespace touchline::rehearsal {

std::shared_ptr<shelved_overlay> overlay_shelf::keep(segment_number number,
                                                     const client::segment_parts& parts) {
  shelved_segment& segment = segments_[number];
  const std::uint64_t base_digest = digest_of(parts.base);
  const std::uint64_t digest = digest_of(parts.descriptor, digest_of(parts.proof, base_digest));
  std::shared_ptr<shelved_overlay>& kept = segment.overlays[digest];
  if (!kept) {
    shared_bytes& base = segment.bases[base_digest];
    if (!base) {
      base = share(std::string(parts.base));
    }
    kept = std::make_shared<shelved_overlay>(shelved_overlay{.digest = digest,
                                                             .base_digest = base_digest,
                                                             .base = base,
                                                             .descriptor = std::string(parts.descriptor),
                                                             .proof = std::string(parts.proof)});
  }
  return kept;
}

std::shared_ptr<const shelved_overlay> overlay_shelf::find(segment_number number,
                                                           std::uint64_t digest) const {
  const auto segment = segments_.find(number);
  if (segment == segments_.end()) {
    return nullptr;
  }
  const auto found = segment->second.overlays.find(digest);
  return found == segment->second.overlays.end() ? nullptr : found->second;
}

}  // namespace touchline::rehearsal
