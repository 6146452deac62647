// A sponsor's report as one page, which needs no script and no other file.
#pragma once

#include "reporting/proof_frame.h"
#include "reporting/sponsor_report.h"

namespace touchline::reporting {

std::string sponsor_page(const sponsor_report& report, const proof_frame& proof);
/// Whether the figures are final, and whether any may be too low.
std::string standing_of(const sponsor_report& report);

}  // namespace touchline::reporting
