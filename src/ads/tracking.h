// Gives names to the counters under which the ledger keeps ads' events (model/ad_play.h).
#pragma once

#include <optional>
#include <span>

#include "model/ad_play.h"
#include "model/match.pb.h"
#include "util/json.h"

namespace touchline::ads {

struct counted_events {
  creative_id creative = 0;
  std::size_t first = 0;  // these two are indexes into ad_events
  std::size_t end = 0;
};

/// Nothing if it is no counter of a known creative.
std::optional<counted_events> events_of(const model::advertising& all, std::size_t counter);

/// `{"boots": {"start": 9, …, "complete": 7}}`, from the ledger's counts by sponsor.
util::json counts_json(const model::advertising& all, std::span<const std::uint64_t> by_sponsor);

}  // namespace touchline::ads
