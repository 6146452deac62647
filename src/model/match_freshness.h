// How old a node's copy of the matches may be, for a request that names a match. Names are used again, and
// sponsors change, so an answer is no newer than the last time that the copy was confirmed.
#pragma once

#include <cstdint>

#include "model/types.h"

namespace touchline {

/// In rising order. That there is no such match always needs `since_request`.
enum class freshness : std::uint8_t {
  any,            // the caller checks the copy against something else
  dated,          // the answer carries the copy's date, so max_dated_age_ms will do
  current,        // the node has the live feed
  since_request,  // the copy holds all that was confirmed before the request came
};

/// Totals are promised within 30 s.
constexpr millis max_dated_age_ms = 29'000;

/// Whether a copy will do as it is. A match that has ended may be deleted at any moment.
constexpr bool is_fresh_enough(freshness needed, bool has_ended, bool current, millis age_ms) {
  switch (needed) {
    case freshness::any:
      return true;
    case freshness::dated:
      return !has_ended && age_ms <= max_dated_age_ms;
    case freshness::current:
      return current && !has_ended;
    case freshness::since_request:
      break;
  }
  return false;
}

}  // namespace touchline
