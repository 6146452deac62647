// A match's impressions as operators read them. Sponsors with none are left out.
#pragma once

#include "base/json.h"
#include "feed/feed.pb.h"
#include "ledger/origin_ledger.h"

namespace touchline::ops {

/// Receipts are taken for this long after a match ends.
constexpr millis receipt_window_ms = millis{3600} * 1000;

/// `final` is true once the totals are complete past the last moment at which any edge takes a receipt.
base::json totals_json(const feed::match_info& match, const ledger::totals& counted);
base::json stretches_json(const feed::match_info& match, const ledger::stretch_table& counted);

}  // namespace touchline::ops
