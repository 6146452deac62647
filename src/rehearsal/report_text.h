// A rehearsal's JSON report, for people: a screenful, a page with plots, and an exit status.
#pragma once

#include <string>

#include "base/json.h"
#include "rehearsal/scenario.h"

namespace touchline::rehearsal {

/// Every setting, under the scenario file's names.
base::json scenario_json(const scenario& play);

std::string report_summary(const base::json& report);
/// One HTML file that needs nothing else.
std::string report_page(const base::json& report);
/// 1 for any violation, else 2 if the rehearsal is incomplete, else 0.
int exit_status(const base::json& report);

}  // namespace touchline::rehearsal
