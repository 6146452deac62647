// A match's impressions as JSON. Sponsors with none are left out.
// A function returns nothing if it meets a sponsor that this node's copy of the catalogue does not have yet.
#pragma once

#include <optional>

#include "model/match.pb.h"
#include "sessions/session_store.h"
#include "util/json.h"

namespace touchline::admin {

std::optional<util::json> totals_json(const model::match_info& match, const sessions::totals& counted);
/// Also nothing if this node has yet to hear when one of them starts.
std::optional<util::json> stretches_json(const model::match_info& match,
                                         const sessions::stretch_table& counted);
/// The stretches were read later than the totals, and may hold more. What is left after a loss has no totals
/// but its sums. Final totals without a bill can differ from those, and then the answer is not final.
std::optional<util::json> survey_json(const model::match_info& match, sessions::totals counted,
                                      const sessions::stretch_table& table);
std::optional<util::json> runs_json(const model::match_info& match,
                                    const std::vector<sessions::impression_run>& runs);
/// `counted` was read before the page, and dates it.
std::optional<util::json> export_json(const model::match_info& match, const sessions::totals& counted,
                                      const sessions::session_page& page);

/// Null if they name a sponsor that this node has not heard of.
util::json deliveries_json(const model::match_info& match,
                           const std::optional<sessions::delivery_totals>& counted, bool by_stretch = false);

}  // namespace touchline::admin
