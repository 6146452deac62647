// An event's stamp: Unix milliseconds, or an ISO 8601 time with its zone.
#pragma once

#include <string>

#include "util/json.h"
#include "util/types.h"

namespace touchline::overlay {

/// In 1973. A smaller stamp is no date: it can only be an offset within a recording.
constexpr millis min_unix_ms = 100'000'000'000;

struct parsed_stamp {
  millis time_ms = 0;  // a fraction is rounded up, so that nothing shows early
  int status = 200;    // 400 if it is malformed, 422 if it is plainly in another unit
  std::string error;   // the cause and the mend
};

parsed_stamp parse_stamp(const util::json& stamp);

}  // namespace touchline::overlay
