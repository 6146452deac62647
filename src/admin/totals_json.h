// A match's impressions as operators read them. Sponsors with none are left out.
#pragma once

#include "model/match.pb.h"
#include "sessions/origin_sessions.h"
#include "util/json.h"

namespace touchline::admin {

/// Receipts are taken for this long after a match ends.
constexpr millis receipt_window_ms = millis{3600} * 1000;

/// `final` is true once the totals are complete past the last moment at which any edge takes a receipt.
util::json totals_json(const model::match_info& match, const sessions::totals& counted);
util::json stretches_json(const model::match_info& match, const sessions::stretch_table& counted);

}  // namespace touchline::admin
