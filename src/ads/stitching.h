// Puts ads in the place of a segment's picture and sound. The result has the segment's own timestamps, and
// decodes under the same initialisation segment, so players notice no join.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "ads/ads.pb.h"

namespace touchline::ads {

/// All of one creative's clips.
struct creative_media {
  std::uint32_t slots = 0;
  std::vector<clip> clips;

  /// False if the bytes are no page.
  bool add_page(std::string_view bytes);
};

/// Each is about as large as a segment of HD video, and holds part of one clip.
std::vector<std::string> pages_of(const clip& whole);

struct stitch_order {
  std::string_view init;
  std::string_view init_hash;
  double segment_start_s = 0;  // its seal's presentation time
  bool starts_segment = true;  // as against a later part
  double slot_s = 0;
  std::uint32_t first_slot = 0;                                      // of the first creative
  std::span<const std::shared_ptr<const creative_media>> creatives;  // at least one
  /// For a part whose player may have had something else before it. It starts with a lead-in: the ad's frames
  /// since its last key frame, each very brief. The decoder is then as the earlier parts leave it.
  bool stands_alone = false;
};

/// `base` is a segment or a part, on the match's timeline. Whatever is left of it after the last ad is black
/// and silent. Throws media::unsupported.
std::string stitch(std::string_view base, const stitch_order& order);

}  // namespace touchline::ads
