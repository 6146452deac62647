// One showing of one ad to one session, as each of its segments' receipts describes it.
//
// The ledger has no catalogue, so the receipt says all that it needs to place the ad's events. The creative
// stands in the place of a sponsor, and the rest in the place of a version. All of a play's receipts then
// differ only in their segment, and are stored as one run.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <string_view>

#include "model/ad_window.h"
#include "model/impression.h"

namespace touchline {

constexpr auto ad_events =
    std::to_array<std::string_view>({"start", "first_quartile", "midpoint", "third_quartile", "complete"});

/// In a match's life, with those that have been replaced.
constexpr int max_creatives = 200;

/// Totals and bills have a counter for each event of each creative, from first_ad_counter up to this one.
/// Releases up to 0.7.0 put those in receipts too. From here on, a receipt is for a play of a creative.
constexpr std::uint16_t first_play_counter = first_ad_counter + (max_creatives * ad_events.size());

/// Lengths are in slots, as in ads/pod.h.
struct ad_length {
  std::uint32_t slots = 1;
  std::uint32_t slots_per_segment = 1;

  /// Wherever the ad starts, at least this many segments begin within it.
  [[nodiscard]] std::uint32_t segments() const { return slots / slots_per_segment; }
  /// Which of those has the event. The highest stands for the ad's last, if there is one more.
  [[nodiscard]] std::uint32_t place_of(std::size_t event) const;
};

struct ad_play {
  creative_id creative = 0;
  segment_number first = 0;      // the first segment that begins with this ad
  std::uint32_t head_slots = 0;  // that it has in the segment before, whose receipt is the last ad's
  ad_length length;

  /// Nothing unless the receipt is for a play.
  static std::optional<ad_play> of(const impression& receipt);
  [[nodiscard]] impression receipt_for(segment_number segment) const;

  /// The first segment that shows any of it.
  [[nodiscard]] segment_number begins_in() const { return first - (head_slots > 0 ? 1 : 0); }
  [[nodiscard]] segment_number last() const {
    return first + ((length.slots - head_slots - 1) / length.slots_per_segment);
  }
  /// Its events, in order, each with its counter in the place of a sponsor. Events that share a segment share
  /// the first one's counter.
  [[nodiscard]] absl::InlinedVector<impression, ad_events.size()> events() const;
};

}  // namespace touchline
