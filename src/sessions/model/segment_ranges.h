// Sets of segment numbers.
#pragma once

#include <google/protobuf/repeated_field.h>

#include <span>

#include "model/types.h"
#include "sessions/model/run.h"

namespace touchline::sessions {

/// Adds the segments of `more`, whose ranges may overlap and be in any order.
void add_ranges(segment_ranges& ranges, const segment_ranges& more);

/// The segments of the runs, and so many before and after each.
segment_ranges ranges_of(std::span<const run> runs, segment_number before = 0, segment_number after = 0);

/// Whether the ranges hold every segment of the runs, and so many after each.
bool covers(const segment_ranges& ranges, std::span<const run> runs, segment_number after = 0);

/// In a message, each range is its first segment and its last.
void write_ranges(const segment_ranges& ranges, google::protobuf::RepeatedField<std::uint32_t>& out);
segment_ranges read_ranges(const google::protobuf::RepeatedField<std::uint32_t>& numbers);

/// Fills the shortest gaps, until there are at most `most` ranges.
segment_ranges coarsened(segment_ranges ranges, std::size_t most);

}  // namespace touchline::sessions
