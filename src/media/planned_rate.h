// The planned rate of any of a seal's tracks.
#pragma once

#include <string_view>

#include "model/bit_rates.h"
#include "model/types.h"

namespace touchline::media {

/// As model::planned_bits_per_s(). A seal that lists no tracks leaves some of the facts to its `init`.
std::uint64_t planned_bits_per_s(const model::seal& sealed, track_id id, std::string_view init);

}  // namespace touchline::media
