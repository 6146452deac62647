// Counts every segment that the audience wanted, as good or by its first shortfall. A viewer wants each one
// from its first attempt to join until it leaves, so refusing joins or lowering renditions cannot improve the
// share, as they can the waits.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "model/types.h"
#include "rehearsal/report/counters.h"

namespace touchline::rehearsal {

/// Worst first.
enum class shortfall : std::uint8_t { not_admitted, wrong, late, plain, other_rendition };
constexpr std::array<std::string_view, 5> shortfall_names = {"not_admitted", "wrong", "late", "plain",
                                                             "other_rendition"};

/// The segments in 10 s, over which the worst of a run is judged.
constexpr segment_number window_segments = 10'000 / segment_period_ms;

void count_wanted(counters& results, segment_number number, std::optional<shortfall> lack);

/// Of the segments from `first` up to but not including `end`. Nothing if nobody wanted one.
std::optional<double> good_share(const counters& results, segment_number first, segment_number end);
std::optional<double> worst_window_good_share(const counters& results, segment_number segments);

}  // namespace touchline::rehearsal
