// How ads are counted. A segment in which an ad starts, passes a quartile or completes earns an ordinary
// receipt, with a *counter* in the place of a sponsor. So the ledger counts it once, and the bill holds it.
//
// A segment has one receipt, which is for the ad that it begins with. Events that share a segment, as a short
// ad's do, share a counter.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "model/ad_window.h"
#include "model/impression.h"
#include "model/match.pb.h"
#include "util/json.h"

namespace touchline::ads {

constexpr auto tracking_events =
    std::to_array<std::string_view>({"start", "first_quartile", "midpoint", "third_quartile", "complete"});

/// In a match's life, with those that have been replaced.
constexpr int max_creatives = 200;

constexpr bool is_counter(std::size_t sponsor) {
  return sponsor >= first_ad_counter && sponsor < first_ad_counter + (max_creatives * tracking_events.size());
}

/// Nothing if no event falls in that segment.
std::optional<std::uint16_t> counter_of(const model::advertising& all, const ad_window& window);

struct counted_events {
  creative_id creative = 0;
  std::size_t first = 0;  // these two are indexes into tracking_events
  std::size_t end = 0;
};

/// Nothing if it is no counter of a known creative.
std::optional<counted_events> events_of(const model::advertising& all, std::size_t counter);

/// `{"boots": {"start": 9, …, "complete": 7}}`, from the ledger's counts by sponsor.
util::json counts_json(const model::advertising& all, std::span<const std::uint64_t> by_sponsor);

}  // namespace touchline::ads
