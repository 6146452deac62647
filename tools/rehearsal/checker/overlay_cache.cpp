#include "rehearsal/checker/overlay_cache.h"

#include "rehearsal/checker/feed_log.h"

namespace touchline::rehearsal {

std::shared_ptr<cached_overlay> overlay_cache::keep(segment_number number,
                                                    const player::segment_parts& parts) {
  cached_segment& segment = segments_[number];
  const std::uint64_t base_digest = digest_of(parts.base);
  const std::uint64_t digest = digest_of(parts.descriptor, digest_of(parts.proof, base_digest));
  std::shared_ptr<cached_overlay>& kept = segment.overlays[digest];
  if (!kept) {
    shared_bytes& base = segment.bases[base_digest];
    if (!base) {
      base = share(std::string(parts.base));
    }
    kept = std::make_shared<cached_overlay>(cached_overlay{.digest = digest,
                                                           .base_digest = base_digest,
                                                           .base = base,
                                                           .descriptor = std::string(parts.descriptor),
                                                           .proof = std::string(parts.proof)});
  }
  return kept;
}

std::shared_ptr<const cached_overlay> overlay_cache::find(segment_number number, std::uint64_t digest) const {
  const auto segment = segments_.find(number);
  if (segment == segments_.end()) {
    return nullptr;
  }
  const auto found = segment->second.overlays.find(digest);
  return found == segment->second.overlays.end() ? nullptr : found->second;
}

}  // namespace touchline::rehearsal
