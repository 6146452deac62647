// Which reports from different sources are of one incident. docs/on-air.md has the rule, and
// journal/bugs/events-that-cannot-be-told-apart.md the reasons for it.
#pragma once

#include <vector>

#include "overlay/state.pb.h"
#include "util/types.h"

namespace touchline::overlay {

/// A desk stamps an incident when it has been typed in, which can be this much after it happened.
constexpr millis max_typing_ms = 60'000;

/// The reports of one incident, in order of `seq`.
using report_group = std::vector<const incident*>;

/// Each incident that has several reports. They point into `state`.
std::vector<report_group> pair_reports(const match_state& state);

}  // namespace touchline::overlay
