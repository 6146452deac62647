// A rehearsal's JSON report, for people: a screenful, a page with plots, and an exit status.
#pragma once

#include <string>

#include "rehearsal/scenario/scenario.h"
#include "util/json.h"

namespace touchline::rehearsal {

/// Every setting, under the scenario file's names.
util::json scenario_json(const scenario& settings);

std::string report_summary(const util::json& report);
/// One HTML file that needs nothing else.
std::string report_page(const util::json& report);
/// 1 for any violation, else 2 if the rehearsal is incomplete, else 0.
int exit_status(const util::json& report);

}  // namespace touchline::rehearsal
