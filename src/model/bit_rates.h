// The rate that is planned for a track.
#pragma once

#include "model/match.pb.h"

namespace touchline::model {

/// The rates once another segment has come. If `before` is empty, a track that has a `peak` was begun by an
/// earlier release, and is taken to have sustained that.
bit_rates with_segment(const bit_rates& before, std::uint64_t peak, std::uint64_t bits_per_s);

/// What edges reserve for a viewer of the track, and what its ads are encoded within: the highest rate that
/// it has stated or sustained. One busy segment does not raise it, and no still picture lowers it.
std::uint64_t planned_bits_per_s(const track& one);

}  // namespace touchline::model
