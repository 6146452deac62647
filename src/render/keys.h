// Names for a segment and for one composite of it.
#pragma once

#include <compare>
#include <utility>

#include "model/types.h"

namespace touchline::render {

struct segment_key {
  match_id match = 0;
  segment_number number = 0;

  auto operator<=>(const segment_key&) const = default;
};

struct composite_key {
  segment_key segment;
  combination choice;

  auto operator<=>(const composite_key&) const = default;
};

}  // namespace touchline::render
