#include "rehearsal/checker/overlay_cache.h"

#include <algorithm>

#include "rehearsal/checker/feed_log.h"

namespace touchline::rehearsal {
namespace {

constexpr std::size_t samples_per_segment = 2;

}  // namespace

std::shared_ptr<cached_overlay> overlay_cache::keep(segment_number number,
                                                    const player::segment_parts& parts) {
  cached_segment& segment = segments_[number];
  const std::uint64_t base_digest = digest_of(parts.base);
  const std::uint64_t digest = digest_of(parts.descriptor, digest_of(parts.proof, base_digest));
  std::shared_ptr<cached_overlay>& kept = segment.overlays[digest];
  if (kept) {
    return kept;
  }
  kept = std::make_shared<cached_overlay>(cached_overlay{.digest = digest,
                                                         .base_digest = base_digest,
                                                         .descriptor = std::string(parts.descriptor),
                                                         .proof = std::string(parts.proof)});
  if (pixels_) {
    const std::string decrypted = key_ != nullptr ? key_->decrypt(parts.base) : "";
    const std::string_view video = key_ != nullptr ? decrypted : parts.base;
    kept->spliced = read_spliced(video).value_or(spliced_video{});
    kept->base_digest = kept->spliced->base_digest;
    if (segment.sampled < 2 * samples_per_segment && is_sampled(number, digest)) {
      ++segment.sampled;
      kept->base = share(std::string(video));
    }
  } else {
    shared_bytes& base = segment.bases[base_digest];
    kept->base = base = base ? base : share(std::string(parts.base));
    if (key_ != nullptr) {  // its proof is of the encrypted bytes
      std::uint64_t& decrypted = segment.decrypted_digests[base_digest];
      kept->base_digest = decrypted = decrypted != 0 ? decrypted : digest_of(key_->decrypt(*base));
    }
  }
  return kept;
}

std::shared_ptr<cached_overlay> overlay_cache::keep(segment_number number,
                                                    std::span<const player::segment_parts> streamed) {
  std::uint64_t digest = 0;
  for (const player::segment_parts& each : streamed) {
    digest = digest_of(each.descriptor, digest_of(each.proof, digest_of(each.base, digest)));
  }
  std::shared_ptr<cached_overlay>& kept = segments_[number].streams[digest];
  if (kept) {
    return kept;
  }
  const std::string_view descriptor = streamed.back().descriptor;
  std::string proofs;
  joined_.clear();
  for (const player::segment_parts& each : streamed) {
    joined_ += each.base;
    proofs.append(proofs.empty() ? "" : ",").append(each.proof);
  }
  kept = keep(number, {.descriptor = descriptor, .proof = proofs, .base = joined_});
  if (std::ranges::count(streamed, descriptor, &player::segment_parts::descriptor) != std::ssize(streamed) ||
      (!pixels_ && descriptor.find(R"("plain":true)") != std::string_view::npos)) {
    kept = std::make_shared<cached_overlay>(*kept);
    kept->unlike_any_whole = true;
    kept->verdict.reset();
    kept->base = pixels_ ? share(key_ != nullptr ? key_->decrypt(joined_) : joined_) : kept->base;
  }
  return kept;
}

void overlay_cache::keep_ad_video(cached_overlay& overlay,
                                  std::span<const player::segment_parts> pieces) const {
  if (!overlay.ad_video) {
    std::string video;
    for (const player::segment_parts& each : pieces) {
      video += each.base;
    }
    overlay.ad_video = share(key_ != nullptr ? key_->decrypt(video) : std::move(video));
  }
}

/// Each distinct overlay has the same chance, early or late in the burst, common or rare.
bool overlay_cache::is_sampled(segment_number number, std::uint64_t digest) const {
  const auto before = segments_.find(number - 1);
  const std::size_t expected = before == segments_.end() ? 0 : before->second.overlays.size();
  return digest % ((expected / samples_per_segment) + 1) == 0;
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
