#include "model/ad_play.h"

#include <algorithm>
#include <utility>

#include "util/assert.h"

namespace touchline {
namespace {

/// It puts a play above every version of the preferences. The ledger keeps the lower of two receipts for a
/// segment, so a play, which may count for nothing, never replaces one that has been counted.
constexpr std::uint64_t play_flag = std::uint64_t{1} << 54;
constexpr std::uint64_t slots_limit = 1 << 14;
constexpr std::uint64_t per_segment_limit = 1 << 4;

}  // namespace

std::uint32_t ad_length::place_of(std::size_t event) const {
  const auto slot = static_cast<std::uint32_t>(event * slots / (ad_events.size() - 1));
  return std::min(slot / slots_per_segment, segments() - 1);
}

std::optional<ad_play> ad_play::of(const impression& receipt) {
  if (receipt.sponsor < first_play_counter || receipt.sponsor >= first_play_counter + max_creatives) {
    return std::nullopt;
  }
  std::uint64_t rest = receipt.version % play_flag;
  const auto take = [&rest](std::uint64_t limit) {
    return static_cast<std::uint32_t>(std::exchange(rest, rest / limit) % limit);
  };
  ad_play play{.creative = static_cast<creative_id>(receipt.sponsor - first_play_counter)};
  play.length.slots = take(slots_limit);
  play.length.slots_per_segment = take(per_segment_limit);
  play.head_slots = take(per_segment_limit);
  play.first = static_cast<segment_number>(rest);
  const bool is_sound =
      play.head_slots < play.length.slots_per_segment && play.length.slots_per_segment <= play.length.slots;
  return is_sound ? std::optional(play) : std::nullopt;
}

impression ad_play::receipt_for(segment_number segment) const {
  TOUCHLINE_ASSERT(length.slots < slots_limit && length.slots_per_segment < per_segment_limit);
  std::uint64_t packed = (first * per_segment_limit) + head_slots;
  packed = (packed * per_segment_limit) + length.slots_per_segment;
  packed = (packed * slots_limit) + length.slots;
  return {segment, static_cast<std::uint16_t>(first_play_counter + creative), play_flag + packed};
}

absl::InlinedVector<impression, ad_events.size()> ad_play::events() const {
  absl::InlinedVector<impression, ad_events.size()> all;
  for (std::size_t event = 0; event < ad_events.size(); ++event) {
    const std::uint32_t place = length.place_of(event);
    const segment_number segment = place == length.segments() - 1 ? last() : first + place;
    if (all.empty() || all.back().segment != segment) {
      all.push_back(
          {segment, static_cast<std::uint16_t>(first_ad_counter + (creative * ad_events.size()) + event)});
    }
  }
  return all;
}

}  // namespace touchline
