#include "rehearsal/report_text.h"
namespace touchline::rehearsal {
std::string report_page(const base::json& report) { return "<!doctype html><title>Rehearsal</title>" + std::to_string(exit_status(report)); }
}
