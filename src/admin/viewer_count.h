// Counts each viewer at one machine, although two may have a place for it (edge/delivery/viewer_census.h).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "admin/status.pb.h"

namespace touchline::admin {

/// One count for each report, and 0 for a null one.
std::vector<std::uint32_t> count_viewers(std::span<const status_report* const> reports);

}  // namespace touchline::admin
