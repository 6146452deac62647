// One copy of each distinct base and overlay that a worker has lately received, so that an answer costs two
// hashes when it is read, and each descriptor is parsed once however many viewers got it. With pixels
// every overlay has video of its own, so only a sample of that is kept.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "model/ad_window.h"
#include "model/types.h"
#include "player/viewer_segment.h"
#include "rehearsal/checker/descriptor_check.h"
#include "rehearsal/checker/match_key.h"
#include "rehearsal/checker/track_digests.h"

namespace touchline::rehearsal {

/// What a report of an overlay has in place of a combination.
constexpr std::uint64_t plain_combination = ~std::uint64_t{0};
/// The same for the plain segment that is made from the clean base.
constexpr std::uint64_t plain_clean_combination = plain_combination - 1;

struct cached_overlay {
  std::uint64_t digest = 0;  // of the descriptor, the proof and the base
  std::uint64_t base_digest = 0;
  shared_bytes base;
  shared_bytes ad_video;  // decrypted, if its viewer box names ads
  ad_window ads_found;    // in that
  std::string descriptor;
  std::string proof;
  std::optional<spliced_video> spliced;
  /// Its parts differ in their overlay, or are plain ones with a proof each. So no whole segment is like it.
  bool unlike_any_whole = false;
  std::uint32_t rendition = 0;
  std::optional<descriptor_verdict> verdict;
  absl::InlinedVector<std::uint16_t, 8> reported_sites;
};

struct cached_segment {
  absl::flat_hash_map<std::uint64_t, shared_bytes> bases;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<cached_overlay>> overlays;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> decrypted_digests;          // of those bases
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<cached_overlay>> streams;  // by their parts' digests
  std::size_t sampled = 0;
};

class overlay_cache {
 public:
  explicit overlay_cache(bool pixels) : pixels_(pixels) {}

  std::shared_ptr<cached_overlay> keep(segment_number number, const player::segment_parts& parts);
  /// Joins them. The overlay is that of the last.
  std::shared_ptr<cached_overlay> keep(segment_number number,
                                       std::span<const player::segment_parts> streamed);
  void keep_ad_video(cached_overlay& overlay, std::span<const player::segment_parts> pieces) const;
  /// For an encrypted match. The key must outlive the cache.
  void decrypt_with(const match_key& key) { key_ = &key; }
  /// Null once it has been forgotten.
  [[nodiscard]] std::shared_ptr<const cached_overlay> find(segment_number number, std::uint64_t digest) const;
  void forget_before(segment_number number) {
    segments_.erase(segments_.begin(), segments_.lower_bound(number));
  }

 private:
  [[nodiscard]] bool is_sampled(segment_number number, std::uint64_t digest) const;

  bool pixels_;
  const match_key* key_ = nullptr;
  std::map<segment_number, cached_segment> segments_;
  std::string joined_;
};

}  // namespace touchline::rehearsal
